package dev.ebb.datapath;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.ChainOutput;
import dev.ebb.runtime.operator.HandoffBuffer;
import dev.ebb.runtime.operator.ParsePrefix;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.SliceCodec;
import dev.ebb.worker.input.BlockReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Runs blocks through a pipeline's chains, and packs their parsed records and their handoffs as a
 * worker does, without a log or a network. A few tasks of each later chain serve all its shards.
 */
final class LocalTasks implements ChainOutput {
  private static final int TASKS_PER_LATER_CHAIN = 3;

  private final Topology topology;
  private final StateEngine engine;
  private final BiConsumer<String, Message> sink;
  private final KafkaBatchDecoder batchDecoder = new KafkaBatchDecoder();
  private final Map<TaskId, ChainExecutor> executors = new HashMap<>();
  private final Map<TaskId, List<Input.Slice>> frames = new HashMap<>();

  /** The current block's handoffs, by target chain and shard. */
  private final Encoder[][] channels;

  private long blockNumber;

  /** {@code sink} gets each output with its topic. */
  LocalTasks(
      Topology topology, int chainCount, StateEngine engine, BiConsumer<String, Message> sink) {
    this.topology = topology;
    this.engine = engine;
    this.sink = sink;
    channels =
        IntStream.range(0, chainCount)
            .mapToObj(
                chain ->
                    IntStream.range(0, topology.getShardCount(chain))
                        .mapToObj(_ -> new Encoder())
                        .toArray(Encoder[]::new))
            .toArray(Encoder[][]::new);
  }

  void runBlock(TaskId task, List<? extends Input> inputs, long timeMs) {
    ChainExecutor executor = executors.computeIfAbsent(task, this::createExecutor);
    var reader =
        new BlockReader(new Block(blockNumber++, timeMs, List.copyOf(inputs)), batchDecoder);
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
    sendSlices(task, timeMs);
  }

  /** Runs one block in each task of the later chains, on the frame that it has been sent. */
  void runLaterChains(long timeMs) {
    for (int chain = 1; chain < channels.length; chain++) {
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
    channels[targetChain][targetShard].writeBytes(record.asBytes());
  }

  @Override
  public void appendHandoffs(HandoffBuffer handoffs) {
    byte[] array = handoffs.getContent().array();
    for (int index = 0, offset = 0; index < handoffs.getRecordCount(); index++) {
      int length = handoffs.getLength(index);
      channels[handoffs.getTargetChain(index)][handoffs.getTargetShard(index)].writeBytes(
          new Bytes(array, offset, length));
      offset += length;
    }
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder message) {
    sink.accept(topic, Message.CODEC.fromByteArray(message.toByteArray()));
  }

  private void sendSlices(TaskId source, long timeMs) {
    for (int chain = 1; chain < channels.length; chain++) {
      for (int shard = 0; shard < channels[chain].length; shard++) {
        Encoder channel = channels[chain][shard];
        if (channel.getSize() > 0) {
          Bytes payload = Bytes.wrap(channel.toByteArray());
          var target = new TaskId(chain, shard);
          frames
              .computeIfAbsent(
                  new TaskId(chain, shard % TASKS_PER_LATER_CHAIN), _ -> new ArrayList<>())
              .add(new Input.Slice(source, target, blockNumber, 1, 1, timeMs, payload));
          channel.clear();
        }
      }
    }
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
