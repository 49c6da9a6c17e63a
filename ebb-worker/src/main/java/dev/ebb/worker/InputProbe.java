package dev.ebb.worker;

import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.metadata.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Knows whether all tasks of a source chain run. The leader reports that. Without one, the tasks'
 * owners are queried, so that partitions still turn idle and windows close.
 */
final class InputProbe implements AutoCloseable {
  private static final Protocol<Message> PROTOCOL =
      new Protocol<>("input-survey", 2, Codecs.ofSealed(Message.class));

  /** An election or a late heartbeat does not justify a connection to every owner. */
  private static final long START_DELAY_MS = 2000;

  private static final long QUERY_INTERVAL_MS = 500;
  private static final long MAX_ANSWER_AGE_MS = 1000;
  private static final long RECONNECT_DELAY_MS = 5000;

  sealed interface Message {
    record Query() implements Message {}

    record Answer(List<TaskId> runningTasks) implements Message {}
  }

  private final EventLoop loop;
  private final Network network;
  private final ControlPlane control;
  private final Supplier<List<TaskId>> runningTasks;
  private final Cancellable listener;
  private final Map<Incarnation, Peer> peers = new LinkedHashMap<>();
  private final Map<TaskId, Long> expiryTimesMs = new HashMap<>();
  private List<TaskId> sourceTasks = List.of();
  private boolean isActive;
  private long nextQueryTimeMs;

  InputProbe(
      EventLoop loop, Network network, ControlPlane control, Supplier<List<TaskId>> runningTasks) {
    this.loop = loop;
    this.network = network;
    this.control = control;
    this.runningTasks = runningTasks;
    listener =
        network.listen(
            PROTOCOL,
            loop,
            (connection, _) -> connection.send(new Message.Answer(runningTasks.get())));
  }

  /** The calls drive the queries, so a pipeline without event times sends none. */
  boolean isInputAvailable(int chain) {
    List<Integer> unavailableChains = control.findUnavailableInputChains();
    if (unavailableChains != null) {
      stopQueries();
      return !unavailableChains.contains(chain);
    }
    long timeMs = readTimeMs();
    if (!isActive) {
      isActive = true;
      nextQueryTimeMs = timeMs + START_DELAY_MS;
    } else if (timeMs >= nextQueryTimeMs) {
      nextQueryTimeMs = timeMs + QUERY_INTERVAL_MS;
      queryOwners();
    }
    return !sourceTasks.isEmpty()
        && sourceTasks.stream()
            .filter(task -> task.chain() == chain)
            .allMatch(task -> timeMs <= expiryTimesMs.getOrDefault(task, Long.MIN_VALUE));
  }

  @Override
  public void close() {
    listener.cancel();
    stopQueries();
  }

  private void stopQueries() {
    if (isActive) {
      isActive = false;
      peers.values().forEach(peer -> peer.connection.close());
      peers.clear();
      expiryTimesMs.clear();
    }
  }

  private void queryOwners() {
    var chains = control.getDeployment().chains();
    sourceTasks =
        control.getDeployment().listTasks().stream()
            .filter(task -> chains.get(task.chain()).isSource())
            .toList();
    recordRunningTasks(runningTasks.get());
    sourceTasks.stream()
        .map(control::getRoute)
        .filter(Objects::nonNull)
        .map(Route::owner)
        .distinct()
        .forEach(this::queryOwner);
  }

  private void queryOwner(Incarnation owner) {
    Member member = control.findLiveMember(owner);
    if (member == null || owner.equals(control.getSelf().getIncarnation())) {
      return;
    }
    Peer previous = peers.get(owner);
    if (previous != null && readTimeMs() - previous.activityTimeMs > RECONNECT_DELAY_MS) {
      previous.connection.close();
      peers.remove(owner);
    }
    peers.computeIfAbsent(owner, _ -> new Peer(member)).connection.send(new Message.Query());
  }

  private void recordRunningTasks(List<TaskId> tasks) {
    long expiryTimeMs = readTimeMs() + MAX_ANSWER_AGE_MS;
    tasks.forEach(task -> expiryTimesMs.put(task, expiryTimeMs));
  }

  private long readTimeMs() {
    return loop.getNanoTime() / 1_000_000;
  }

  private final class Peer {
    final Connection<Message> connection;
    long activityTimeMs = readTimeMs();

    Peer(Member member) {
      connection =
          network.connect(
              member.descriptor().address(), PROTOCOL, loop, (_, message) -> recordAnswer(message));
    }

    private void recordAnswer(Message message) {
      if (message instanceof Message.Answer(List<TaskId> tasks)) {
        activityTimeMs = readTimeMs();
        recordRunningTasks(tasks);
      }
    }
  }
}
