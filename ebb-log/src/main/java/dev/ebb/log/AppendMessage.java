package dev.ebb.log;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Protocol;

/** What a writer and a replica send each other, over one lasting connection. */
public sealed interface AppendMessage {
  Protocol<AppendMessage> PROTOCOL = new Protocol<>("log-append", 3, AppendMessage.class);

  /** The size from which a writer continues in a new segment. */
  long MAX_SEGMENT_BYTES = 64 << 20;

  /** Asks {@code replica} to store an empty segment durably. It is never sent twice. */
  record Create(Incarnation replica, SegmentId segment) implements AppendMessage {}

  record Created(long number) implements AppendMessage {}

  /**
   * Adds entry {@code index} to a segment whose first entry is {@code startIndex}.
   *
   * @param acknowledgedEndIndex the end of the segment's entries that all its replicas have
   *     acknowledged, or 0 if there are none
   */
  record Append(
      Incarnation replica,
      SegmentId segment,
      long startIndex,
      long acknowledgedEndIndex,
      long index,
      Entry entry)
      implements AppendMessage {}

  /** Reports that the segment's entries below {@code endIndex} are durable on this replica. */
  record Appended(long number, long endIndex) implements AppendMessage {}

  /** Reports that this replica will never accept entries for the segment again. */
  record Refused(long number, String reason) implements AppendMessage {}

  /** Asks whether {@code replica} is running, has disk space, and can complete a durable write. */
  record Probe(Incarnation replica) implements AppendMessage {}

  record Probed(boolean isWritable) implements AppendMessage {}
}
