package dev.ebb.coordinator.failure;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.coordinator.consensus.Consensus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the leadership to a coordinator that reaches more nodes. It outlasts a term. */
public final class LeadershipHandover {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipHandover.class);

  /** If every coordinator is cut off from some node, one of them must stay and fence it. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final Consensus consensus;
  private long nextAttemptNanos;
  private CompletableFuture<Void> transfer = CompletableFuture.completedFuture(null);

  public LeadershipHandover(EventLoop loop, Consensus consensus) {
    this.loop = loop;
    this.consensus = consensus;
    nextAttemptNanos = loop.getNanoTime();
  }

  /** Takes, by coordinator, the nodes that it reaches and this leader does not. */
  public void offerSuccessors(Map<NodeId, List<NodeId>> nodesByCoordinator) {
    nodesByCoordinator.entrySet().stream()
        .filter(entry -> consensus.getMembers().containsKey(entry.getKey()))
        .max(Comparator.comparingInt(entry -> entry.getValue().size()))
        .filter(_ -> loop.getNanoTime() - nextAttemptNanos >= 0)
        .ifPresent(
            best -> {
              LOG.warn(
                  "Handing the leadership to {}: it reaches {}, and this node does not",
                  best.getKey(),
                  best.getValue());
              nextAttemptNanos = loop.getNanoTime() + MIN_INTERVAL_NANOS;
              transfer = consensus.transferLeadership(best.getKey());
            });
  }

  public boolean isInProgress() {
    return !transfer.isDone();
  }
}
