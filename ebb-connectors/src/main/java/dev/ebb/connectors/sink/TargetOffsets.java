package dev.ebb.connectors.sink;

import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.api.sink.TransactionalSink.Position;
import dev.ebb.connectors.common.ConnectorException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reconciles the offsets in a transactional sink's target with those in its group. A group has only
 * offsets that the target has confirmed, so a target with less has lost something.
 */
final class TargetOffsets {
  private TargetOffsets() {}

  /**
   * Returns the offset at which each partition continues, and never assumes one.
   *
   * @param position what the target has, or null
   * @param confirmedOffsets what the group has
   * @throws ConnectorException if the target may have records after the offset that it shows
   */
  static Map<Integer, Long> chooseOffsets(
      TransactionalSink sink,
      @Nullable Position position,
      Map<Integer, Long> confirmedOffsets,
      boolean allowsDuplicates) {
    if (position == null) {
      throw createLossFailure("the sink's offsets");
    }
    var offsets = new HashMap<>(position.offsets());
    confirmedOffsets.forEach(
        (partition, confirmedOffset) -> {
          boolean isMissing = offsets.putIfAbsent(partition, 0L) == null;
          if (offsets.getOrDefault(partition, 0L) < confirmedOffset
              && (isMissing || !sink.losesOffsetsWithRecords())
              && !allowsDuplicates) {
            throw createLossFailure(
                "the sink's offset %d of partition %d".formatted(confirmedOffset, partition));
          }
        });
    return offsets;
  }

  /** Throws unless the target has {@code expectedOffsets}. The next writer then chooses anew. */
  static void verifyOffsets(@Nullable Position position, Map<Integer, Long> expectedOffsets)
      throws IOException {
    for (var expected : expectedOffsets.entrySet()) {
      long offset = position == null ? 0 : position.offsets().getOrDefault(expected.getKey(), 0L);
      if (offset != expected.getValue()) {
        throw new IOException(
            "the target has offset %d for partition %d, instead of %d"
                .formatted(offset, expected.getKey(), expected.getValue()));
      }
    }
  }

  static ConnectorException createLossFailure(String subject) {
    return ConnectorException.createFailure(
        ("the target has lost %s, and may still have the records; start the sink with"
                + " --allow-duplicates to copy them again, as far as Ebb retains them")
            .formatted(subject));
  }
}
