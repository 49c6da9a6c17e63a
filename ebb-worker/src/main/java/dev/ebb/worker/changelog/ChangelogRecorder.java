package dev.ebb.worker.changelog;

import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.BlockChangelog;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the {@link BlockChangelog} of a task that reduces its input, as a filter or an
 * aggregation does, so that the log can omit the records of its slices. See {@code
 * journal/decisions/what-is-logged.md}.
 *
 * <p>Effects are physical, and fit only the exact store that they were recorded on. Running a block
 * again need not rebuild that store byte for byte. So a <em>series</em> of effects starts at a
 * snapshot, covers every block until it ends, and replaces slices only once a checkpoint within it
 * is committed. A replay thus applies effects first, and runs the remaining blocks afterwards.
 */
public final class ChangelogRecorder implements ChainOutput {
  /** A series ends when its effects exceed this share of the slices, beyond its credit. */
  private static final double MAX_SIZE_RATIO = 0.5;

  private final TaskState state;
  private final ChainOutput output;
  private @Nullable Series series;

  /** The size of the last block with slices since the last snapshot, or 0. */
  private int trialCreditBytes;

  private static final class Series {
    final long baseBlockNumber;
    final StateShape shape;
    ChangelogBuffer buffer = new ChangelogBuffer();
    int creditBytes;
    boolean isCheckpointed;

    Series(TaskSnapshot base, int creditBytes) {
      baseBlockNumber = base.getFirstUnprocessedBlockNumber();
      shape = StateShape.of(base.tableNames(), base.stateSchemas(), base.combineBuffers());
      this.creditBytes = creditBytes;
    }
  }

  /** Creates a recorder that passes the chain's records on to {@code output}. */
  public ChangelogRecorder(TaskState state, ChainOutput output) {
    this.state = state;
    this.output = output;
  }

  /**
   * Starts a series if there is none. That takes a block since the previous snapshot, so the base's
   * block number tells it from all earlier checkpoints.
   */
  public void onCheckpointCaptured(TaskSnapshot snapshot) {
    if (series == null && trialCreditBytes > 0) {
      series = new Series(snapshot, trialCreditBytes);
    }
    trialCreditBytes = 0;
  }

  public void onCheckpointCommitted(TaskSnapshot snapshot) {
    if (series != null && snapshot.getFirstUnprocessedBlockNumber() >= series.baseBlockNumber) {
      series.isCheckpointed = true;
    }
  }

  /** Returns the first block of the current series, or -1 if there is none. */
  public long getSeriesBase() {
    return series == null ? -1 : series.baseBlockNumber;
  }

  /** Returns whether every replay will use the effects that {@link #finishBlock} has returned. */
  public boolean canOmitSlices() {
    return series != null && series.isCheckpointed;
  }

  /** Runs a {@code step} of the current block. Writes between steps are not the block's. */
  public <T> T recordStep(Supplier<T> step) {
    state.getStore().observeWrites(series == null ? null : series.buffer::addWrite);
    try {
      return step.get();
    } finally {
      state.getStore().observeWrites(null);
    }
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    output.appendHandoff(targetChain, targetShard, record);
    if (series != null) {
      series.buffer.addHandoff(targetChain, targetShard, record.asBytes());
    }
  }

  @Override
  public void appendHandoffs(HandoffBuffer handoffs) {
    if (series == null) {
      output.appendHandoffs(handoffs);
    } else {
      ChainOutput.super.appendHandoffs(handoffs);
    }
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    output.appendMessage(topic, timestampMs, message);
    if (series != null) {
      series.buffer.addMessage(topic, timestampMs, message.asBytes());
    }
  }

  /** Ends the series before the current block, which a replay must run. */
  public void endSeries() {
    series = null;
  }

  /** Returns the effects of the new {@code block}, or null if it is in no series. */
  public @Nullable BlockChangelog finishBlock(
      Block block, Supplier<List<CombineBuffer>> combineBuffers) {
    int sliceBytes = block.countSliceBytes();
    if (sliceBytes > 0) {
      trialCreditBytes = sliceBytes;
    }
    BlockChangelog changelog =
        series == null ? null : takeChangelog(series, sliceBytes, combineBuffers);
    if (changelog == null) {
      endSeries();
    }
    return changelog;
  }

  private @Nullable BlockChangelog takeChangelog(
      Series current, int sliceBytes, Supplier<List<CombineBuffer>> combineBuffers) {
    List<CombineBuffer> combined;
    try {
      combined = combineBuffers.get();
    } catch (Exception | AssertionError _) {
      return null; // Only a handoff may fail for a codec.
    }
    ChangelogBuffer buffer = current.buffer;
    combined.forEach(buffer::addCombineBuffer);
    current.buffer = new ChangelogBuffer();
    current.creditBytes =
        (int) Math.min(current.creditBytes + MAX_SIZE_RATIO * sliceBytes, ChangelogBuffer.MAX_BYTES)
            - buffer.getSizeBytes();
    var shape = StateShape.of(state.getTableNames(), state.getSchemas().takeSnapshot(), combined);
    return current.creditBytes >= 0 && shape.equals(current.shape)
        ? buffer.toChangelog(current.baseBlockNumber)
        : null;
  }
}
