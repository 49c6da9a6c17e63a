package dev.ebb.testkit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.worker.effects.EffectRecorder;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.keyed.TaskState;
import dev.ebb.worker.operator.ChainOutput;
import dev.ebb.worker.operator.CombineBuffer;
import java.util.List;

/** Makes an {@link EffectRecorder} record any task, also one that does not reduce its input. */
final class EffectSeries {
  /** Its slice gives a series the maximum credit. */
  static final Block LARGE_BLOCK =
      new Block(
          0,
          0,
          List.of(
              new Input.Slice(
                  new TaskId(0, 0), new TaskId(1, 0), 0, 1, 1, 0, Bytes.wrap(new byte[1 << 20]))));

  private EffectSeries() {}

  /** Returns a recorder that discards the outputs, and whose series starts at the next block. */
  static EffectRecorder startSeries(TaskState state, List<CombineBuffer> combineBuffers) {
    var recorder = new EffectRecorder(state, ChainOutput.NONE);
    recorder.finishBlock(LARGE_BLOCK, () -> combineBuffers);
    recorder.onSnapshotTaken(
        new TaskSnapshot(
            0,
            0,
            List.of(),
            0,
            TaskSnapshot.EMPTY.producers(),
            List.of(),
            List.of(),
            List.of(),
            state.getTableNames(),
            state.getSchemas().takeSnapshot(),
            combineBuffers));
    return recorder;
  }
}
