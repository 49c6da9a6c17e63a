package dev.ebb.cluster.catalog;

import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A partition's entry in the group of a sink.
 *
 * @param writerId the only writer that may copy the partition, and may be past {@code offset}; null
 *     if none may, and {@code offset} is exact
 * @param isRejected whether the target has rejected the record at {@code offset}
 */
public record SinkCursor(long offset, @Nullable String writerId, boolean isRejected) {
  public static final SinkCursor START = new SinkCursor(0, null, false);

  /** The offset of a removed sink's cursor, which remains so that its writer can be fenced. */
  public static final long NO_OFFSET = -1;

  private static final String REJECTION_MARKER = "rejected";
  private static final String WRITER_PREFIX = "@";

  public static SinkCursor decode(CommittedOffset committed) {
    String[] fields = committed.metadata().split(WRITER_PREFIX, 2);
    return new SinkCursor(
        committed.offset(),
        fields.length == 2 ? fields[1] : null,
        fields[0].equals(REJECTION_MARKER));
  }

  /** Returns the cursors of {@code group} by partition. An absent one is {@link #START}. */
  public static Map<Integer, SinkCursor> decodeAll(GroupRecord group) {
    return group.offsets().stream()
        .collect(Collectors.toMap(CommittedOffset::partition, SinkCursor::decode));
  }

  /** Returns the offsets of those {@code cursors} that have one. */
  public static Map<Integer, Long> getOffsets(Map<Integer, SinkCursor> cursors) {
    return cursors.entrySet().stream()
        .filter(entry -> entry.getValue().offset != NO_OFFSET)
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset));
  }

  public CommittedOffset encode(String topic, int partition) {
    return new CommittedOffset(
        topic,
        partition,
        offset,
        (isRejected ? REJECTION_MARKER : "") + (writerId == null ? "" : WRITER_PREFIX + writerId));
  }

  /** Returns the cursor of another writer, which has found the partition at {@code newOffset}. */
  public SinkCursor moveTo(long newOffset, @Nullable String newWriterId) {
    return new SinkCursor(newOffset, newWriterId, isRejected && newOffset == offset);
  }
}
