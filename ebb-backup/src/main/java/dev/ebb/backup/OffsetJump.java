package dev.ebb.backup;

import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.format.TaskSnapshot.OutputPosition;
import dev.ebb.worker.output.OutputPartition;
import java.util.List;
import java.util.TreeMap;

/**
 * Gives a restored task's new records offsets that the old cluster cannot have used after the cut.
 * A reader from there then continues at the first new record, whatever its client.
 */
record OffsetJump(List<String> topics, long nowMs) {
  /** Returns {@code snapshot} after the jump, which also changes its {@code state}. */
  TaskSnapshot applyTo(TaskSnapshot snapshot, TaskState state) {
    var positions = new TreeMap<String, OutputPosition>();
    topics.forEach(topic -> positions.put(topic, OutputPosition.createEmpty(topic)));
    snapshot.outputs().forEach(position -> positions.put(position.topic(), position));
    positions.replaceAll(
        (_, position) -> {
          var partition = new OutputPartition(state, position);
          partition.skipTo(Discontinuity.skipToTime(position.endOffset(), nowMs));
          return partition.takeSnapshot();
        });
    return snapshot.withOutputs(List.copyOf(positions.values()), state.getTableNames());
  }
}
