package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Suspects the replicas that a log waits for while none of its entries becomes durable. A broken
 * link that the writer can avoid stalls nothing, and is not reported.
 */
final class StallReporter {
  private final MetadataClient metadata;
  private final Set<Incarnation> suspects = new LinkedHashSet<>();
  private long progressNanos;

  StallReporter(MetadataClient metadata) {
    this.metadata = metadata;
  }

  /** Reports that an entry has become durable, or is the only one that is not. */
  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
    suspects.forEach(metadata::clearSuspicion);
    suspects.clear();
  }

  void checkSegment(OpenSegment segment, long nowNanos) {
    if (nowNanos - progressNanos < MetadataClient.STALL_TIMEOUT.toNanos()) {
      return;
    }
    for (Incarnation replica : segment.getReplicas()) {
      if (segment.getAcknowledgedEndIndex(replica) < segment.getSentEndIndex()) {
        suspects.add(replica);
        metadata.suspectPeer(replica);
      }
    }
  }
}
