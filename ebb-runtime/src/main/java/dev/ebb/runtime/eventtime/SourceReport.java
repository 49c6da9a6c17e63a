package dev.ebb.runtime.eventtime;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import java.util.List;

/**
 * What a connector states about one source, such as a Kafka partition, with each of its batches.
 *
 * @param id the source's producer id
 * @param name the upstream topic
 * @param partition the upstream partition, whose remainder selects the input partition
 * @param caughtUpTimeMs earlier batches have delivered all that the source held at this time, by
 *     the cluster's clock; 0 if no such time is known
 * @param lagRecords the offsets that follow this batch in the source, or -1 in a registration
 * @param maxTimestampMs the latest timestamp of this batch's records, or 0
 * @param isRetired whether an operator has declared that the source has ended
 */
public record SourceReport(
    long id,
    String name,
    int partition,
    long caughtUpTimeMs,
    long lagRecords,
    long maxTimestampMs,
    boolean isRetired)
    implements BatchSender {
  public static final Codec<SourceReport> CODEC = Codecs.ofRecord(SourceReport.class);

  private static final long UNKNOWN_LAG = -1;

  /** Returns a report that names no source, and only lets its input topic turn idle. */
  public static SourceReport createIdleDeclaration() {
    return createRetirement(Long.MAX_VALUE);
  }

  /** Returns the report with which a connector's start makes a task await a partition. */
  public static SourceReport createRegistration(long id, String name, int partition) {
    return new SourceReport(id, name, partition, 0, UNKNOWN_LAG, 0, /* isRetired= */ false);
  }

  public static SourceReport createRetirement(long id) {
    return new SourceReport(id, "", 0, 0, 0, 0, /* isRetired= */ true);
  }

  boolean isRegistration() {
    return lagRecords == UNKNOWN_LAG;
  }

  @Override
  public SourceReport describePart(List<Message> messages) {
    long timestampMs = 0;
    for (Message message : messages) {
      timestampMs = Math.max(timestampMs, message.timestampMs());
    }
    return new SourceReport(
        id, name, partition, caughtUpTimeMs, lagRecords, timestampMs, isRetired);
  }
}
