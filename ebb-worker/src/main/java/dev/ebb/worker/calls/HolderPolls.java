package dev.ebb.worker.calls;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.runtime.async.OverdueCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Polls the earlier owners of one running task, until none has a call of it left. */
public final class HolderPolls implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The task's calls wait for a holder's first answer during this many polls. */
  private static final int MAX_AWAITED_POLLS = 2;

  /** The count of a holder that stays silent would otherwise make dead letters without end. */
  private static final int MAX_UNANSWERED_POLLS = 40;

  record Context(
      EventLoop loop, Network network, Function<Incarnation, @Nullable Address> addressFinder) {}

  private final Context context;
  private final TaskId task;
  private final Set<Incarnation> holders;
  private final OverdueCalls calls;
  private final Runnable onChange;
  private final Set<Incarnation> polledHolders = new HashSet<>();
  private final List<Poller> pollers = new ArrayList<>();

  /** It keeps {@code holders} current, for the task's next owner. */
  HolderPolls(
      Context context,
      TaskId task,
      Set<Incarnation> holders,
      OverdueCalls calls,
      Runnable onChange) {
    this.context = context;
    this.task = task;
    this.holders = holders;
    this.calls = calls;
    this.onChange = onChange;
    calls.setRemoteCounts(Map.of());
    List<Incarnation> candidates = List.copyOf(holders);
    holders.clear();
    candidates.forEach(this::addHolder);
  }

  /** Returns whether the task must start no call yet. */
  public boolean isAwaitingAnswers() {
    return !pollers.isEmpty() && pollers.stream().anyMatch(Poller::isAwaited);
  }

  @Override
  public void close() {
    pollers.forEach(Poller::stopPolling);
    pollers.clear();
  }

  private void addHolder(Incarnation holder) {
    Address address = context.addressFinder.apply(holder);
    if (address != null && polledHolders.add(holder)) {

      holders.add(holder);
      pollers.add(new Poller(holder, address));
    }
  }

  private void publishCounts() {
    var sums = new HashMap<String, Integer>();
    for (Poller poller : pollers) {
      poller.countsByStage.forEach((stage, count) -> sums.merge(stage, count, Integer::sum));
    }
    calls.setRemoteCounts(sums);
    onChange.run();
  }

  private final class Poller implements Receiver<CallCounts> {
    private final Incarnation holder;
    private final Connection<CallCounts> connection;
    private final Cancellable timer;
    private Map<String, Integer> countsByStage = Map.of();
    private int unansweredPollCount;

    Poller(Incarnation holder, Address address) {
      this.holder = holder;
      connection = context.network.connect(address, CallCounts.PROTOCOL, context.loop, this);
      timer = context.loop.schedulePeriodically(POLL_INTERVAL, this::repeatPoll);
      sendPoll();
    }

    @Override
    public void onMessage(Connection<CallCounts> source, CallCounts answer) {
      unansweredPollCount = 0;
      countsByStage = answer.countsByStage();
      answer.otherHolders().forEach(HolderPolls.this::addHolder);
      if (countsByStage.isEmpty()) {
        removeHolder();
      } else {
        publishCounts();
      }
    }

    @Override
    public void onClose(Connection<CallCounts> source) {
      removeHolder();
    }

    boolean isAwaited() {
      return countsByStage.isEmpty() && unansweredPollCount <= MAX_AWAITED_POLLS;
    }

    void stopPolling() {
      timer.cancel();
      connection.close();
    }

    private void repeatPoll() {
      if (unansweredPollCount >= MAX_UNANSWERED_POLLS
          || context.addressFinder.apply(holder) == null) {
        removeHolder();
      } else {
        sendPoll();
        onChange.run();
      }
    }

    private void sendPoll() {
      unansweredPollCount++;
      connection.send(new CallCounts(task, Map.of(), List.of()));
    }

    private void removeHolder() {
      stopPolling();
      pollers.remove(this);
      holders.remove(holder);
      publishCounts();
    }
  }
}
