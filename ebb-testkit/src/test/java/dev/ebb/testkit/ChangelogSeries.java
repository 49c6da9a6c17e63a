package dev.ebb.testkit;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.CombineBuffer;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.worker.changelog.ChangelogRecorder;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;

/** Makes an {@link ChangelogRecorder} record any task, also one that does not reduce its input. */
final class ChangelogSeries {
  /** Its slice gives a series the maximum credit. */
  static final Block LARGE_BLOCK =
      new Block(
          0,
          0,
          List.of(
              new Input.Slice(
                  new TaskId(0, 0), new TaskId(1, 0), 0, 1, 1, 0, Bytes.wrap(new byte[1 << 20]))));

  private ChangelogSeries() {}

  /** Returns a recorder that discards the outputs, and whose series starts at the next block. */
  static ChangelogRecorder startSeries(TaskState state, List<CombineBuffer> combineBuffers) {
    var recorder = new ChangelogRecorder(state, ChainOutput.NONE);
    recorder.finishBlock(LARGE_BLOCK, () -> combineBuffers);
    recorder.onCheckpointCaptured(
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
