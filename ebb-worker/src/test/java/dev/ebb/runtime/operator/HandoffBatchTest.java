package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.format.Input;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay may handle records singly that the original has handled together. */
class HandoffBatchTest {
  private static final Codec<String> REFUSING_CODEC =
      new Codec<>() {
        @Override
        public void encode(String word, Encoder encoder) {
          Codecs.STRING.encode(word, encoder);
          requireOther(word, "7 unwritable");
        }

        @Override
        public String decode(Decoder decoder) {
          return requireOther(Codecs.STRING.decode(decoder), "8 unreadable");
        }

        @Override
        public Schema getSchema() {
          return Codecs.STRING.getSchema();
        }
      };

  /** The longest records fill the sender's buffer, and in sum they exceed a block's limit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200, 100_000})
  void sendsTheSameHandoffsAndChecksums(int maxPadding) {
    String[] words =
        IntStream.range(0, 600)
            .mapToObj(
                index ->
                    switch (index % 97) {
                      case 5 -> "7 unwritable";
                      case 50 -> "keyless";
                      default -> index + " " + "x".repeat(index * 977 % maxPadding);
                    })
            .toArray(String[]::new);
    Topology topology = createTopology(4);
    var together = new SingleTask(topology, 0, List.of());
    var singly = new SingleTask(topology, 0, List.of());
    singly.executor.observeKeys((_, _) -> {});

    for (SingleTask task : List.of(together, singly)) {
      task.runWords(0, words);
    }

    assertThat(together.handoffs).hasSizeGreaterThan(100).isEqualTo(singly.handoffs);
    assertThat(together.deadLetters)
        .hasSizeGreaterThanOrEqualTo(13)
        .hasSameSizeAs(singly.deadLetters);
    assertThat(together.executor.getChecksums()).isEqualTo(singly.executor.getChecksums());
    assertThat(together.executor.hasQueuedOutputs()).isEqualTo(maxPadding == 100_000);
  }

  @Test
  void readsTheRecordsAroundAnUndecodableOneInOrder() {
    Topology topology = createTopology(1);
    var sender = new SingleTask(topology, 0, List.of());
    List<String> words =
        IntStream.range(0, 600)
            .mapToObj(index -> index % 100 == 9 ? "8 unreadable" : index + " x")
            .toList();
    sender.runWords(0, words.toArray(String[]::new));
    var payload = new Encoder();
    sender.handoffs.forEach(payload::writeBytes);
    var receiver = new SingleTask(topology, 1, List.of());

    receiver.runBlock(
        0,
        new Input.Slice(
            new TaskId(0, 0),
            new TaskId(1, 0),
            0,
            1,
            words.size(),
            0,
            Bytes.wrap(payload.toByteArray())));

    assertThat(receiver.outputs)
        .isEqualTo(words.stream().filter(word -> word.endsWith("x")).toList());
    assertThat(receiver.deadLetters).hasSize(6);
  }

  private static Topology createTopology(int shardCount) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("words")
        .map("decode", Format.TEXT::readValue, REFUSING_CODEC)
        .keyBy(word -> Integer.valueOf(word.split(" ", 2)[0]), KeyType.INT)
        .<String>process("first", (word, context) -> context.emit(word), REFUSING_CODEC)
        .keyBy(String::length, KeyType.INT)
        .<String>process("second", (word, context) -> context.emit(word), Codecs.STRING)
        .sinkTo("results", Format.TEXT::toMessage);
    return Topology.createFirst(pipeline.getStages(), true, shardCount);
  }

  private static String requireOther(String word, String refused) {
    if (word.equals(refused)) {
      throw new IllegalArgumentException("the codec refuses " + word);
    }
    return word;
  }
}
