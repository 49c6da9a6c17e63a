package dev.ebb.runtime.operator;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.LayoutComparison;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.schema.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * All tasks of a pipeline, through its versions. Handoffs stay in flight until they are delivered.
 */
final class VersionedTasks {
  record Handoff(TaskId source, TaskId target, int version, Bytes record) {}

  record DeadLetter(TaskId task, Message message) {}

  final ArrayDeque<Handoff> handoffs = new ArrayDeque<>();
  final List<DeadLetter> deadLetters = new ArrayList<>();
  final List<String> outputs = new ArrayList<>();
  final Map<TaskId, TaskState> states = new TreeMap<>();
  final Map<TaskId, ChainExecutor> executors = new TreeMap<>();
  Layout layout = Layout.EMPTY;
  long timeMs = 1;
  private final int shardCount;

  VersionedTasks(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Runs one block of the next version in each task, and returns the changes. */
  List<Change> deployVersion(Consumer<Pipeline> definition) {
    var pipeline = new Pipeline();
    definition.accept(pipeline);
    Layout previous = layout;
    Topology topology =
        Topology.createSuccessor(
            pipeline.getStages(), true, previous, new ShardCounts(shardCount, shardCount));
    layout = topology.layout();
    for (int chain = 0; chain < layout.chains().size(); chain++) {
      for (int shard = 0; shard < layout.getShardCount(chain); shard++) {
        var task = new TaskId(chain, shard);
        TaskState state = states.computeIfAbsent(task, _ -> TaskStates.openEmptyState());
        List<CombineBuffer> buffers =
            executors.containsKey(task) ? executors.get(task).takeSnapshot() : List.of();
        executors.put(task, new ChainExecutor(task, topology, state, new Output(task), buffers));
        runBlock(task, _ -> {});
      }
    }
    return LayoutComparison.listChanges(previous, layout);
  }

  /** Offers {@code texts} to the first task of {@code chain}. */
  void sendTexts(int chain, String... texts) {
    runBlock(
        new TaskId(chain, 0),
        executor ->
            List.of(texts).forEach(text -> executor.offerMessage(Format.TEXT.toMessage(text))));
  }

  void deliverHandoffs() {
    while (!handoffs.isEmpty()) {
      Handoff next = handoffs.remove();
      runBlock(next.target, executor -> executor.offerHandoff(next.record, next.version));
    }
  }

  /** Replays and forgets the dead letters, and delivers what follows from them. */
  void replayDeadLetters() {
    List<DeadLetter> replayed = List.copyOf(deadLetters);
    deadLetters.clear();
    for (DeadLetter each : replayed) {
      runBlock(each.task, executor -> executor.offerDeadLetters(List.of(each.message)));
    }
    deliverHandoffs();
  }

  void runBlock(TaskId task, Consumer<ChainExecutor> input) {
    ChainExecutor executor = executors.get(task);
    timeMs++;
    executor.beginBlock(timeMs, timeMs);
    executor.releaseQueuedOutputs();
    executor.drain(() -> false);
    input.accept(executor);
    executor.drain(() -> false);
    executor.finishBlock();
  }

  private final class Output implements ChainOutput {
    private final TaskId task;

    Output(TaskId task) {
      this.task = task;
    }

    @Override
    public void appendHandoff(int targetChain, int targetShard, Encoder record) {
      handoffs.add(
          new Handoff(
              task,
              new TaskId(targetChain, targetShard),
              layout.version(),
              Bytes.wrap(record.toByteArray())));
    }

    @Override
    public void appendMessage(String topic, long timestampMs, Encoder encoded) {
      Message message = Message.CODEC.fromByteArray(encoded.toByteArray());
      if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
        deadLetters.add(new DeadLetter(task, message));
      } else {
        outputs.add(message.value().decodeUtf8());
      }
    }
  }
}
