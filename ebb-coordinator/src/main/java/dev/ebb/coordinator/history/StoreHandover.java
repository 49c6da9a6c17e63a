package dev.ebb.coordinator.history;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.coordinator.consensus.Consensus;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the leadership on while a leader cannot serve without its object store, since that of
 * another coordinator may work. It outlasts a term.
 */
public final class StoreHandover {
  private static final Logger LOG = LoggerFactory.getLogger(StoreHandover.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final long FIRST_POLL_LIMIT = 5;

  private final EventLoop loop;
  private final Consensus consensus;

  /** Doubles with each handover, since the history keeps a limited number of terms. */
  private long pollLimit = FIRST_POLL_LIMIT;

  private long failedPollCount;

  public StoreHandover(EventLoop loop, Consensus consensus) {
    this.loop = loop;
    this.consensus = consensus;
  }

  /** Watches the term in which {@code self} leads. Cancel the result when it ends. */
  public Cancellable watchTerm(NodeId self, HistoryVerifier verifier) {
    failedPollCount = 0;
    return loop.schedulePeriodically(POLL_INTERVAL, () -> pollVerifier(self, verifier));
  }

  private void pollVerifier(NodeId self, HistoryVerifier verifier) {
    if (verifier.mayServe()) {
      pollLimit = FIRST_POLL_LIMIT;
    }
    failedPollCount = verifier.lacksStore() ? failedPollCount + 1 : 0;
    var others = new TreeSet<>(consensus.getMembers().keySet());
    others.remove(self);
    if (failedPollCount >= pollLimit && !others.isEmpty()) {
      failedPollCount = 0;
      pollLimit *= 2;
      LOG.warn("Handing over the leadership: {}", verifier.describeWait().orElse(""));
      loop.whenComplete(
          consensus.findCurrentFollowers(others).thenCompose(found -> transferToNext(self, found)),
          _ -> {},
          failure -> LOG.warn("Cannot hand over the leadership: {}", failure.toString()));
    }
  }

  /** The order is cyclic, so that each coordinator gets a term. */
  private CompletableFuture<Void> transferToNext(NodeId self, Set<NodeId> followers) {
    var sorted = new TreeSet<>(followers);
    return sorted.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : consensus.transferLeadership(
            Objects.requireNonNullElse(sorted.higher(self), sorted.first()));
  }
}
