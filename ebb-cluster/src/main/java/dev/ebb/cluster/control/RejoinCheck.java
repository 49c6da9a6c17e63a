package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays a fenced node's next join until it reaches the others. A worker that was fenced for a
 * partition would otherwise get its tasks back, and stall them again.
 */
final class RejoinCheck implements AutoCloseable {
  /** Every released worker joins again, so a scale-in would otherwise connect all pairs. */
  private static final int MAX_SAMPLED_WORKERS = 16;

  private static final int PERIODS_UNTIL_UNREACHABLE = 6;

  /** A link that loses one packet in ten practically never has so many fast echoes in a row. */
  private static final int STABLE_ECHO_COUNT = 100;

  /** After five minutes any answer suffices, since it may be the peer that is slow. */
  private static final int MAX_UNSTABLE_PERIODS = 600;

  private final EventLoop loop;
  private final Network network;
  private final MetadataClient metadata;
  private final Consumer<ControlMessage.Unreachable> reporter;
  private final List<LinkCheck> checks = new ArrayList<>();
  private Cancellable timer = () -> {};
  private @Nullable Runnable onPassed;
  private int periodCount;

  RejoinCheck(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Consumer<ControlMessage.Unreachable> reporter) {
    this.loop = loop;
    this.network = network;
    this.metadata = metadata;
    this.reporter = reporter;
  }

  /** Requires stable links to {@code cutOffPeers}, and of a worker an answer from some others. */
  void start(NodeDescriptor self, List<NodeId> cutOffPeers, Runnable callback) {
    onPassed = callback;
    Member previous = metadata.getMember(self.incarnation().node());
    if (previous != null && previous.status() == Member.Status.FENCED) {
      List<Member> running = listRunningMembers();
      long workerCount = running.stream().filter(peer -> peer.descriptor().isWorker()).count();
      long stride = Math.ceilDiv(workerCount, MAX_SAMPLED_WORKERS);
      int workerIndex = previous.generation();
      for (Member peer : running) {
        boolean isSampled = peer.descriptor().isWorker() && workerIndex++ % stride == 0;
        if (cutOffPeers.contains(peer.getNodeId())) {
          checks.add(new LinkCheck(peer, STABLE_ECHO_COUNT));
        } else if (isSampled && self.isWorker()) {
          checks.add(new LinkCheck(peer, 0));
        }
      }
    }
    timer = loop.schedulePeriodically(ControlMessage.HEARTBEAT_INTERVAL, this::repeatProbes);
    removeFinishedChecks();
  }

  /** Call it when the members have changed. */
  void removeFinishedChecks() {
    Runnable callback = onPassed;
    if (callback == null) {
      return;
    }
    for (LinkCheck check : List.copyOf(checks)) {
      if (check.hasPassed || metadata.findLiveMember(check.peer.getIncarnation()) == null) {
        check.probe.cancel();
        checks.remove(check);
      }
    }
    if (checks.isEmpty() || isNeededByCluster()) {
      close();
      callback.run();
    }
  }

  @Override
  public void close() {
    timer.cancel();
    checks.forEach(check -> check.probe.cancel());
    checks.clear();
    onPassed = null;
  }

  /** Without a worker and a second node for its log, nothing runs whatever the links are. */
  private boolean isNeededByCluster() {
    List<Member> running = listRunningMembers();
    return running.size() < 2 || running.stream().noneMatch(peer -> peer.descriptor().isWorker());
  }

  private List<Member> listRunningMembers() {
    return metadata.getMembers().stream().filter(Member::isRunning).toList();
  }

  private void repeatProbes() {
    periodCount++;
    for (LinkCheck check : checks) {
      if (periodCount >= PERIODS_UNTIL_UNREACHABLE) {
        long silenceMs = periodCount * ControlMessage.HEARTBEAT_INTERVAL.toMillis();
        reporter.accept(new ControlMessage.Unreachable(check.peer.getIncarnation(), silenceMs));
      }
      if (!check.probe.isOpen() || periodCount % PERIODS_UNTIL_UNREACHABLE == 0) {
        check.probe.cancel();
        check.probe = check.startProbe();
      }
    }
  }

  private final class LinkCheck implements EchoProbe.Listener {
    final Member peer;
    final int minFastEchoCount;
    EchoProbe probe;
    int fastEchoCount;
    long sendNanos;
    boolean hasPassed;

    LinkCheck(Member peer, int minFastEchoCount) {
      this.peer = peer;
      this.minFastEchoCount = minFastEchoCount;
      probe = startProbe();
    }

    EchoProbe startProbe() {
      sendNanos = loop.getNanoTime();
      return EchoProbe.start(loop, network, peer.descriptor().address(), this);
    }

    @Override
    public void onAnswer(Incarnation responder) {
      long nowNanos = loop.getNanoTime();
      fastEchoCount = nowNanos - sendNanos < EchoProbe.SLOW_ECHO_NANOS ? fastEchoCount + 1 : 0;
      if (fastEchoCount < minFastEchoCount && periodCount < MAX_UNSTABLE_PERIODS) {
        sendNanos = nowNanos;
        probe.sendRequest();
      } else {
        hasPassed = true;
        removeFinishedChecks();
      }
    }
  }
}
