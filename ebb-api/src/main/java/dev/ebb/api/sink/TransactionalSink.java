package dev.ebb.api.sink;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * A sink whose target stores each write and its offsets atomically, so that each record takes
 * effect exactly once. A worker has one writer for all its partitions, and replaces it after a
 * failure.
 *
 * <p>A paused worker can still write after its partitions have moved. So either {@link
 * #fenceWriter} must stop it, or a write must fail unless the target has each {@link
 * SinkBatch#storedOffset}. A target that can lose committed writes must do the latter. That also
 * stops a writer that Ebb has forgotten, as after {@code ebb recover}.
 */
public interface TransactionalSink extends Sink {
  /**
   * What the sink of one cluster has committed.
   *
   * @param offsets the next offset by partition; 0 for an absent one
   * @param hasAdvanced false while it has only its {@link #storeStartOffsets start offsets}
   */
  record Position(Map<Integer, Long> offsets, boolean hasAdvanced) {}

  /**
   * Returns the positions for this topic and target by cluster id, with the latest writer's last.
   * Those of other clusters tell where to resume after a restore.
   */
  SequencedMap<String, Position> readPositions() throws IOException, InterruptedException;

  /** Stores the first position of this cluster, unless the target has one. */
  void storeStartOffsets(Map<Integer, Long> offsets) throws IOException, InterruptedException;

  /**
   * Returns whether the target can lose a committed offset only together with its records, as a
   * database does that returns to an earlier state. Ebb then reads the positions every few seconds,
   * and copies lost records again. Otherwise an offset that has fallen makes the sink fail.
   */
  default boolean losesOffsetsWithRecords() {
    return true;
  }

  /**
   * Returns nothing to have records written at once, in writes whose size adds up to 5 s to the
   * duration of the smallest one. Ebb calls it once on each worker.
   */
  default Optional<WritePolicy> getWritePolicy() {
    return Optional.empty();
  }

  /** Returns once the writer with {@code writerId}, on any worker, can commit nothing further. */
  default void fenceWriter(String writerId) throws IOException, InterruptedException {}
}
