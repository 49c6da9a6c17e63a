package dev.ebb.connectors.source;

import dev.ebb.api.Message;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.worker.topic.RecordFingerprint;
import org.jspecify.annotations.Nullable;

/**
 * How far a Kafka partition is copied. An offset alone does not tell, since Kafka reuses offsets
 * after it has truncated its log.
 *
 * @param offset the next offset to copy, or {@link SourceWriter#NO_OFFSET}
 * @param truncationCount how often a truncation or a rewind has moved {@code offset}
 * @param lastRecord the last record before {@code offset}, if it is known
 * @param isAwaitingStart whether all records before {@code offset} were skipped for a start time
 */
record SourcePosition(
    long offset, int truncationCount, @Nullable CopiedRecord lastRecord, boolean isAwaitingStart) {
  static final SourcePosition NONE = new SourcePosition(SourceWriter.NO_OFFSET, 0, null, false);
  static final int NO_LEADER_EPOCH = -1;

  static final long OFFSET_RANGE = 1L << 52;

  /** No record has this tag, since a record's distance from {@code offset} is positive. */
  private static final SourceWriter.RecordTag AWAITING_START_TAG = new SourceWriter.RecordTag(0, 0);

  /** Identifies a record. Its {@code checksum} is not negative. */
  record CopiedRecord(long offset, int leaderEpoch, int checksum) {
    static CopiedRecord of(long offset, int leaderEpoch, Message message) {
      int checksum =
          RecordFingerprint.of(message).checksum() ^ Long.hashCode(message.timestampMs());
      return new CopiedRecord(offset, leaderEpoch, checksum & Integer.MAX_VALUE);
    }
  }

  static SourcePosition decode(SourceWriter.Position stored) {
    long offset = stored.offset() % OFFSET_RANGE;
    SourceWriter.RecordTag tag = stored.lastRecord();
    boolean isAwaitingStart = AWAITING_START_TAG.equals(tag);
    return new SourcePosition(
        offset,
        (int) (stored.offset() / OFFSET_RANGE),
        tag == null || isAwaitingStart
            ? null
            : new CopiedRecord(
                offset - (tag.location() >>> Integer.SIZE), (int) tag.location(), tag.checksum()),
        isAwaitingStart);
  }

  /** Returns the position that an entry of {@link SourceAssignment#startPositions} encodes. */
  static SourcePosition decodeStart(long encodedOffset, boolean isAwaitingStart) {
    return decode(
        new SourceWriter.Position(encodedOffset, isAwaitingStart ? AWAITING_START_TAG : null));
  }

  SourceWriter.Position encode() {
    return new SourceWriter.Position(encodeOffset(), encodeLastRecord());
  }

  /** Returns a number that rises with every change of the position, even at a truncation. */
  long encodeOffset() {
    return Math.multiplyExact(OFFSET_RANGE, truncationCount) + Math.max(0, offset);
  }

  /**
   * Returns a tag whose location holds the record's distance from {@code offset}, and its leader
   * epoch.
   */
  private SourceWriter.@Nullable RecordTag encodeLastRecord() {
    if (isAwaitingStart) {
      return AWAITING_START_TAG;
    }
    if (lastRecord == null || offset - lastRecord.offset > Integer.MAX_VALUE) {
      return null;
    }
    return new SourceWriter.RecordTag(
        ((offset - lastRecord.offset) << Integer.SIZE)
            + Integer.toUnsignedLong(lastRecord.leaderEpoch),
        lastRecord.checksum);
  }

  SourcePosition advanceTo(long nextOffset) {
    return new SourcePosition(
        Math.max(offset, nextOffset), truncationCount, lastRecord, isAwaitingStart);
  }

  SourcePosition advancePast(CopiedRecord record) {
    return new SourcePosition(record.offset + 1, truncationCount, record, false);
  }

  SourcePosition truncateTo(long nextOffset) {
    return new SourcePosition(
        Math.min(offset, nextOffset), truncationCount + 1, null, isAwaitingStart);
  }

  /** Returns the offset from which a fetch reads the last record again. */
  long getVerificationOffset() {
    return lastRecord == null ? offset : lastRecord.offset;
  }

  /** Returns whether the log that was copied up to here cannot have {@code record}. */
  boolean conflictsWith(CopiedRecord record) {
    if (lastRecord == null) {
      return false;
    }
    if (record.offset < offset) {
      return record.offset != lastRecord.offset || record.checksum != lastRecord.checksum;
    }
    return record.leaderEpoch != NO_LEADER_EPOCH && record.leaderEpoch < lastRecord.leaderEpoch;
  }
}
