package dev.ebb.datapath;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.ParsePrefix;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.SliceCodec;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.output.Outbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Runs blocks through a pipeline's chains, and packs their parsed records and their handoffs as a
 * worker does, without a log or a network. A few tasks of each later chain serve all its shards.
 */
final class LocalTasks implements ChainOutput {
  private static final int TASKS_PER_LATER_CHAIN = 3;
  private static final Incarnation PEER = new Incarnation(new NodeId(1), 0);

  private final Topology topology;
  private final StateEngine engine;
  private final BiConsumer<String, Message> sink;
  private final KafkaBatchDecoder batchDecoder = new KafkaBatchDecoder();
  private final Map<TaskId, ChainExecutor> executors = new HashMap<>();
  private final Map<TaskId, List<Input.Slice>> frames = new HashMap<>();

  private final Map<TaskId, Outbox> outboxes = new HashMap<>();
  private final List<Channel> readyChannels = new ArrayList<>();
  private final int chainCount;
  private Outbox outbox;
  private long blockNumber;

  /** {@code sink} gets each output with its topic. */
  LocalTasks(
      Topology topology, int chainCount, StateEngine engine, BiConsumer<String, Message> sink) {
    this.topology = topology;
    this.engine = engine;
    this.sink = sink;
    this.chainCount = chainCount;
    outbox = getOutbox(new TaskId(0, 0));
  }

  void runBlock(TaskId task, List<? extends Input> inputs, long timeMs) {
    ChainExecutor executor = executors.computeIfAbsent(task, this::createExecutor);
    outbox = getOutbox(task);
    var block = new Block(blockNumber++, timeMs, List.copyOf(inputs));
    var reader = new BlockReader(block, batchDecoder);
    reader.beginBlock(executor);
    ParsePrefix prefix = executor.findParsePrefix();
    if (prefix != null) {
      prefix.startRecording();
    }
    drain(executor);
    while (!reader.isAtEnd()) {
      reader.offerBatch(executor);
      drain(executor);
    }
    if (prefix != null) {
      prefix.finishRecording();
    }
    executor.finishBlock();
    outbox.finishBlock(block, topology.getVersion()).releaseSlices();
    sendSlices();
  }

  /** Runs one block in each task of the later chains, on the frame that it has been sent. */
  void runLaterChains(long timeMs) {
    for (int chain = 1; chain < chainCount; chain++) {
      for (int shard = 0; shard < TASKS_PER_LATER_CHAIN; shard++) {
        var task = new TaskId(chain, shard);
        var frame = new Encoder(64 << 10);
        SliceCodec.encodeSlices(frames.getOrDefault(task, List.of()), timeMs, frame);
        frames.remove(task);
        runBlock(task, SliceCodec.decodeSlices(new Decoder(frame.asBytes()), timeMs), timeMs);
      }
    }
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    outbox.append(targetChain, targetShard, record);
  }

  @Override
  public void appendHandoffs(HandoffBuffer handoffs) {
    outbox.appendAll(handoffs);
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    sink.accept(topic, Message.CODEC.fromByteArray(message.toByteArray()));
  }

  private void sendSlices() {
    for (Channel channel : readyChannels) {
      TaskId target = channel.getTarget();
      List<Input.Slice> frame =
          frames.computeIfAbsent(
              new TaskId(target.chain(), target.shard() % TASKS_PER_LATER_CHAIN),
              _ -> new ArrayList<>());
      channel.transmit(PEER, 0, (_, slice, _) -> frame.add(slice));
      channel.onAcknowledged(frame.getLast().sequence());
      channel.dequeueIfIdle();
    }
    readyChannels.clear();
  }

  private Outbox getOutbox(TaskId task) {
    return outboxes.computeIfAbsent(
        task,
        _ ->
            new Outbox(
                Runnable::run,
                task,
                topology.layout(),
                TaskSnapshot.EMPTY,
                /* isSingleMachine= */ false,
                () -> Long.MAX_VALUE,
                readyChannels::add,
                () -> {}));
  }

  private ChainExecutor createExecutor(TaskId task) {
    TaskStore store = engine.open(task, 1, List.of(), null).join();
    store.activate();
    return new ChainExecutor(
        task, topology, new TaskState(store, List.of(), Map.of()), this, List.of());
  }

  /** Reads the clock as a worker does, but never yields. */
  private static void drain(ChainExecutor executor) {
    executor.drain(() -> System.nanoTime() == 0);
  }
}
