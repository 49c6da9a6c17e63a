package dev.ebb.testkit;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One task for each chain of a pipeline. Handoffs stay in flight until they are delivered. */
final class ChainTasks implements ChainOutput {
  private record Handoff(int targetChain, int senderVersion, Bytes record) {}

  private record Task(TaskState state, ChainExecutor executor) {}

  private final LoadedVersions versions;
  private final List<Task> tasks = new ArrayList<>();
  private final Queue<Handoff> handoffs = new ArrayDeque<>();
  private final List<String> outputs = new ArrayList<>();
  private final TestWatermarkExchange watermarks = new TestWatermarkExchange();
  private Topology topology;
  private long timeMs = SingleTask.START_MS;
  private long blockNumber;

  ChainTasks(LoadedVersions versions) {
    this.versions = versions;
    upgradeTasks(1);
  }

  void upgradeTasks(int version) {
    topology = versions.getTopology(version);
    for (int chain = 0; chain < topology.graph().getChains().size(); chain++) {
      boolean isNew = chain == tasks.size();
      TaskState state =
          isNew
              ? new TaskState(new InMemoryTaskStore(), List.of(), Map.of())
              : tasks.get(chain).state;
      var executor =
          new ChainExecutor(
              new TaskId(chain, 0),
              topology,
              state,
              this,
              isNew ? List.of() : tasks.get(chain).executor.takeSnapshot());
      executor.setSenderVersions(versions::getTopology);
      if (isNew) {
        tasks.add(new Task(state, executor));
      } else {
        tasks.set(chain, new Task(state, executor));
      }
      runBlock(chain, _ -> {});
    }
  }

  /** Does nothing if the current version does not read {@code topic}. */
  void sendText(String topic, String text) {
    for (Chain chain : topology.graph().getChains()) {
      if (chain.isSource() && chain.stages().getFirst().name().equals(topic)) {
        runBlock(chain.index(), executor -> executor.offerMessage(Format.TEXT.toMessage(text)));
      }
    }
    exchangeWatermarks();
  }

  void advanceTime(long durationMs) {
    timeMs += durationMs;
    for (int chain = 0; chain < tasks.size(); chain++) {
      runBlock(chain, _ -> {});
    }
  }

  void deliverHandoffs() {
    while (!handoffs.isEmpty()) {
      Handoff next = handoffs.remove();
      runBlock(next.targetChain, task -> task.offerHandoff(next.record, next.senderVersion));
      exchangeWatermarks();
    }
  }

  /** Returns the values of all output topics since the last call, and "dead letter" for those. */
  String takeOutputs() {
    String text = outputs.isEmpty() ? "nothing" : String.join("; ", outputs);
    outputs.clear();
    return text;
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    handoffs.add(new Handoff(targetChain, topology.getVersion(), Bytes.wrap(record.toByteArray())));
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder encoded) {
    outputs.add(
        topic.equals(Pipeline.DEAD_LETTER_TOPIC)
            ? "dead letter"
            : Objects.requireNonNull(Message.CODEC.fromByteArray(encoded.toByteArray()).value())
                .decodeUtf8());
  }

  /** Passes watermarks on until a handoff is in flight, which they must not overtake. */
  private void exchangeWatermarks() {
    while (handoffs.isEmpty()) {
      watermarks.distributeSummary(topology);
      OptionalInt dueChain =
          IntStream.range(0, tasks.size())
              .filter(chain -> watermarks.needsBlock(new TaskId(chain, 0), timeMs))
              .findFirst();
      if (dueChain.isEmpty()) {
        return;
      }
      runBlock(dueChain.getAsInt(), _ -> {});
    }
  }

  private void runBlock(int chain, Consumer<ChainExecutor> input) {
    ChainExecutor executor = tasks.get(chain).executor;
    var task = new TaskId(chain, 0);
    executor.beginBlock(blockNumber++, timeMs);
    executor.offerWatermarks(watermarks.takeWatermarks(task, timeMs));
    drainExecutor(executor);
    input.accept(executor);
    drainExecutor(executor);
    executor.finishBlock();
    watermarks.publishReport(task, Objects.requireNonNull(executor.createWatermarkReport()));
  }

  private static void drainExecutor(ChainExecutor executor) {
    for (boolean isDrained = false; !isDrained; ) {
      try {
        isDrained = executor.drain(() -> false);
      } catch (StateUnavailableException _) {
        // The store has cached the key, so the repeated call gets further.
      }
    }
  }
}
