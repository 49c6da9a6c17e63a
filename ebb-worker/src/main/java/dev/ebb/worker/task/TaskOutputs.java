package dev.ebb.worker.task;

import dev.ebb.api.Pipeline;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.deploy.Chain;
import dev.ebb.worker.keyed.TaskState;
import dev.ebb.worker.operator.ChainOutput;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Holds what the current block sends, until the block has ended and its checksums are verified. */
final class TaskOutputs implements ChainOutput {
  private final EventLoop loop;
  private final TaskState state;
  private final Outbox outbox;
  private final Map<String, OutputPartition> partitions = new LinkedHashMap<>();

  TaskOutputs(EventLoop loop, TaskState state, Outbox outbox, TaskSnapshot snapshot) {
    this.loop = loop;
    this.state = state;
    this.outbox = outbox;
    snapshot
        .outputs()
        .forEach(
            position -> partitions.put(position.topic(), new OutputPartition(state, position)));
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    outbox.append(targetChain, targetShard, record);
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    getPartition(topic).append(timestampMs, message);
  }

  OutputPartition getPartition(String topic) {
    OutputPartition partition = partitions.get(topic);
    if (partition == null) {
      partition = new OutputPartition(state, new TaskSnapshot.OutputPosition(topic, 0, 0, 0));
      partitions.put(topic, partition);
    }
    return partition;
  }

  long countDeadLetters() {
    OutputPartition partition = partitions.get(Pipeline.DEAD_LETTER_TOPIC);
    return partition == null ? 0 : Discontinuity.countSinceSkip(partition.getEndOffset());
  }

  void release(long originTimeMs) {
    outbox.release(originTimeMs);
    for (OutputPartition partition : partitions.values()) {
      if (partition.hasUnreleasedRecords()) {
        partition.release();
        notifyWatchers(partition);
      }
    }
  }

  /** Starts a {@link Discontinuity} in every channel and topic, used so far or not. */
  void skipAhead(Chain chain) {
    outbox.skipAhead();
    getPartition(Pipeline.DEAD_LETTER_TOPIC).skipAhead();
    chain.stages().stream()
        .filter(stage -> stage.operation() instanceof Stage.Sink)
        .forEach(stage -> getPartition(stage.name()).skipAhead());
  }

  List<TaskSnapshot.OutputPosition> takeSnapshot() {
    return partitions.values().stream().map(OutputPartition::takeSnapshot).toList();
  }

  void close() {
    outbox.close();
    partitions.values().forEach(this::notifyWatchers);
  }

  private void notifyWatchers(OutputPartition partition) {
    partition.takeWatchers().forEach(loop::execute);
  }
}
