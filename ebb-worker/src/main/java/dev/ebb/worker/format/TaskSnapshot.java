package dev.ebb.worker.format;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All of a task between two blocks, except the content of its store. A checkpoint stores it and a
 * standby receives it. The positions count the unprocessed {@code blocks} as admitted.
 *
 * @param spill further unprocessed blocks, whose numbers lie between those of {@code blocks}
 */
public record TaskSnapshot(
    long nextBlockNumber,
    long blockTimeMs,
    List<Block> blocks,
    long nextIngressOffset,
    ProducerSnapshot producers,
    List<SourcePosition> sources,
    List<ChannelSnapshot> channels,
    List<OutputPosition> outputs,
    List<String> tableNames,
    Map<String, SchemaHistory> stateSchemas,
    List<CombineBuffer> combineBuffers,
    @Nullable SpillRange spill) {
  /** A task that has had no input. */
  public static final TaskSnapshot EMPTY =
      new TaskSnapshot(
          0,
          0,
          List.of(),
          0,
          ProducerSnapshot.EMPTY,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          Map.of(),
          List.of());

  /** Creates the snapshot of a task that has spilled no block. */
  public TaskSnapshot(
      long nextBlockNumber,
      long blockTimeMs,
      List<Block> blocks,
      long nextIngressOffset,
      ProducerSnapshot producers,
      List<SourcePosition> sources,
      List<ChannelSnapshot> channels,
      List<OutputPosition> outputs,
      List<String> tableNames,
      Map<String, SchemaHistory> stateSchemas,
      List<CombineBuffer> combineBuffers) {
    this(
        nextBlockNumber,
        blockTimeMs,
        blocks,
        nextIngressOffset,
        producers,
        sources,
        channels,
        outputs,
        tableNames,
        stateSchemas,
        combineBuffers,
        null);
  }

  public SpillRange getSpill() {
    return spill == null ? SpillRange.EMPTY : spill;
  }

  public long getFirstUnprocessedBlockNumber() {
    return nextBlockNumber - blocks.size() - getSpill().blockCount();
  }

  public TaskSnapshot withOutputs(List<OutputPosition> newOutputs, List<String> newTableNames) {
    return new TaskSnapshot(
        nextBlockNumber,
        blockTimeMs,
        blocks,
        nextIngressOffset,
        producers,
        sources,
        channels,
        newOutputs,
        newTableNames,
        stateSchemas,
        combineBuffers,
        spill);
  }

  public TaskSnapshot withChannels(List<ChannelSnapshot> newChannels) {
    return new TaskSnapshot(
        nextBlockNumber,
        blockTimeMs,
        blocks,
        nextIngressOffset,
        producers,
        sources,
        newChannels,
        outputs,
        tableNames,
        stateSchemas,
        combineBuffers,
        spill);
  }

  /** Returns a task that has had no input, and can read this one's store. */
  public TaskSnapshot retainOnlyTables() {
    return new TaskSnapshot(
        0,
        blockTimeMs,
        List.of(),
        0,
        ProducerSnapshot.EMPTY,
        List.of(),
        List.of(),
        List.of(),
        tableNames,
        stateSchemas,
        List.of());
  }

  /**
   * What each producer has written to the task.
   *
   * @param positions least recently advanced first
   * @param maxEvictedId a producer with a higher id and no position has written nothing
   * @param evictedTimestampMs covers the evicted producers as {@link ProducerPosition} describes
   */
  public record ProducerSnapshot(
      List<ProducerPosition> positions,
      long maxEvictedId,
      long evictedTimestampMs,
      @Nullable TrimProgress trim) {
    public static final ProducerSnapshot EMPTY =
        new ProducerSnapshot(List.of(), ProducerBatch.NO_PRODUCER_ID, Long.MIN_VALUE, null);

    public TrimProgress getTrim() {
      return trim == null ? TrimProgress.EMPTY : trim;
    }
  }

  /** The next slice that the task admits from {@code source}. */
  public record SourcePosition(TaskId source, long nextSequence) {}

  /** The sending end of a channel. */
  public record ChannelSnapshot(
      TaskId target, long nextSequence, List<Input.Slice> unacknowledged) {}

  /**
   * The bounds of the task's partition of an output topic.
   *
   * @param writtenBytes the size of all chunks, deleted ones too
   */
  public record OutputPosition(
      String topic,
      long startOffset,
      long firstChunk,
      long endOffset,
      long chunkCount,
      long maxTimestampMs,
      long writtenBytes) {
    public static OutputPosition createEmpty(String topic) {
      return new OutputPosition(topic, 0, 0, 0, 0, 0, 0);
    }
  }
}
