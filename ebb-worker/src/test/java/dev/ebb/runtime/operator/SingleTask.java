package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.SkippedCall;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.runtime.output.BoundedOutput;
import dev.ebb.runtime.output.ChainOutput;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs blocks through one task of a pipeline with one shard, and collects what it sends. */
final class SingleTask implements ChainOutput {
  private static final Codec<List<Message>> BATCH_CODEC = Codecs.ofList(Message.CODEC);

  final List<String> outputs = new ArrayList<>();
  final List<Message> deadLetters = new ArrayList<>();
  final List<Bytes> handoffs = new ArrayList<>();

  /** Those of {@link #handoffs} that were routed in batches, in the form that they had then. */
  final HandoffBuffer handoffBuffer = new HandoffBuffer();

  final CallGuard guard = new CallGuard(Runnable::run);
  final TaskState state;
  final ChainExecutor executor;
  List<SkippedCall> loggedSkips;
  int outputShareBytes = BoundedOutput.MAX_BLOCK_BYTES;

  SingleTask(Pipeline pipeline) {
    this(pipeline, List.of());
  }

  SingleTask(Pipeline pipeline, List<CombineBuffer> buffers) {
    this(Topology.createFirst(pipeline.getStages(), true, 1), 0, buffers);
  }

  SingleTask(Topology topology, int chain, List<CombineBuffer> buffers) {
    this(topology, chain, buffers, TaskStates.openEmptyState());
  }

  SingleTask(Topology topology, int chain, List<CombineBuffer> buffers, TaskState state) {
    this.state = state;
    executor = new ChainExecutor(new TaskId(chain, 0), topology, state, this, buffers);
    executor.setCallGuard(guard);
  }

  static Stream<String> readWords(Pipeline pipeline) {
    return pipeline.readFrom("words").map("decode", Format.TEXT::readValue, Codecs.STRING);
  }

  static Input createBatch(long producerId, int baseSequence, String... words) {
    return createBatch(
        producerId, baseSequence, Arrays.stream(words).map(Format.TEXT::toMessage).toList());
  }

  static Input createBatch(long producerId, int baseSequence, List<Message> messages) {
    Bytes payload = Bytes.wrap(BATCH_CODEC.toByteArray(messages));
    return new Input.Produced(
        new ProducerBatch(producerId, 0, baseSequence, messages.size(), 0, payload), 0);
  }

  /** Removes what the second release did not write to a replay header. */
  static Message toSecondReleaseForm(Message deadLetter) {
    RedriveHeader header = RedriveHeader.find(deadLetter).orElseThrow();
    return new RedriveHeader(
            header.id(),
            header.stage(),
            header.input(),
            header.key(),
            header.schema(),
            header.headerCount(),
            /* excludedStages= */ null,
            /* isTopic= */ null)
        .appendTo(header.removeFailureHeaders(deadLetter));
  }

  static String getHeader(Message deadLetter, String name) {
    return deadLetter.headers().stream()
        .filter(header -> header.name().equals(name))
        .map(header -> header.value().decodeUtf8())
        .findAny()
        .orElse("");
  }

  void runWords(long timeMs, String... words) {
    runBlock(timeMs, createBatch(1, 0, words));
  }

  /** Runs a block whose number is its time. */
  void runBlock(long timeMs, Input... inputs) {
    guard.beginBlock(loggedSkips);
    executor.beginBlock(timeMs, timeMs);
    executor.limitOutputs(outputShareBytes);
    executor.drain(() -> false);
    var reader =
        new BlockReader(
            new Block(timeMs, timeMs, List.of(inputs)),
            payload -> BATCH_CODEC.decode(new Decoder(payload)));
    while (!reader.isAtEnd()) {
      reader.offerBatch(executor);
      executor.drain(() -> false);
    }
    executor.finishBlock();
    guard.finishBlock();
  }

  @Override
  public void appendHandoff(int targetChain, int targetShard, Encoder record) {
    handoffs.add(Bytes.wrap(record.toByteArray()));
  }

  @Override
  public void appendHandoffs(HandoffBuffer batch) {
    handoffBuffer.addAll(batch);
    ChainOutput.super.appendHandoffs(batch);
  }

  @Override
  public void appendMessage(String topic, long timestampMs, Encoder encoded) {
    assertThat(encoded.getSize()).isLessThan(TaskStore.MAX_VALUE_BYTES - (64 << 10));
    Message message = Message.CODEC.fromByteArray(encoded.toByteArray());
    if (topic.equals(Pipeline.DEAD_LETTER_TOPIC)) {
      deadLetters.add(message);
    } else {
      outputs.add(message.value().decodeUtf8());
    }
  }
}
