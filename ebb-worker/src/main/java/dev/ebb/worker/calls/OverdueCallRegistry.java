package dev.ebb.worker.calls;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.runtime.async.OverdueCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A worker's {@link OverdueCalls}, which outlive their tasks' stay. A <em>holder</em> is an earlier
 * owner that may have some. Each owner learns the holders from its predecessor.
 */
public final class OverdueCallRegistry implements AutoCloseable {
  private final EventLoop loop;
  private final Network network;
  private final Incarnation self;
  private final Function<Incarnation, @Nullable Address> addressFinder;
  private final Map<TaskId, Incarnation> owners = new HashMap<>();
  private final Map<TaskId, OverdueCalls> callsByTask = new HashMap<>();
  private final Map<TaskId, Set<Incarnation>> holdersByTask = new HashMap<>();
  private final Cancellable listener;

  /**
   * Starts to answer polls.
   *
   * @param addressFinder returns null for a worker that is no live member
   */
  public OverdueCallRegistry(
      EventLoop loop,
      Network network,
      Incarnation self,
      Function<Incarnation, @Nullable Address> addressFinder) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.addressFinder = addressFinder;
    listener = network.listen(CallCounts.PROTOCOL, loop, this::answerPoll);
  }

  /** Call it for each route, before its task starts. */
  public void recordRoute(Route route) {
    Incarnation previous = owners.put(route.task(), route.owner());
    if (previous != null && !previous.equals(self) && route.owner().equals(self)) {
      // Only a task with outside calls polls, and thereby removes, the live ones.
      getHolders(route.task()).removeIf(holder -> addressFinder.apply(holder) == null);
      getHolders(route.task()).add(previous);
    }
  }

  public OverdueCalls getCalls(TaskId task) {
    return callsByTask.computeIfAbsent(task, _ -> new OverdueCalls());
  }

  /** Keeps the remote counts of {@link #getCalls} current, and runs {@code onChange} after each. */
  public HolderPolls pollHolders(TaskId task, Runnable onChange) {
    return new HolderPolls(
        new HolderPolls.Context(
            loop, network, holder -> holder.equals(self) ? null : addressFinder.apply(holder)),
        task,
        getHolders(task),
        getCalls(task),
        onChange);
  }

  @Override
  public void close() {
    listener.cancel();
  }

  private Set<Incarnation> getHolders(TaskId task) {
    return holdersByTask.computeIfAbsent(task, _ -> new LinkedHashSet<>());
  }

  private void answerPoll(Connection<CallCounts> connection, CallCounts poll) {
    long nowMs = Duration.ofNanos(loop.getNanoTime()).toMillis();
    connection.send(
        new CallCounts(
            poll.task(),
            getCalls(poll.task()).countLocalCalls(nowMs),
            List.copyOf(getHolders(poll.task()))));
  }
}
