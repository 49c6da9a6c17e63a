package dev.ebb.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Codecs;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PipelineValidatorTest {
  private static final OutputTag<String> TAG = new OutputTag<>("rejected", Codecs.STRING);

  private final Pipeline pipeline = new Pipeline();
  private final Stream<String> words =
      pipeline.readFrom("words").map("decode", Format.TEXT::readValue, Codecs.STRING);

  @Test
  void rejectsDiscardedStream() {
    words.filter("long-words", word -> word.length() > 3);
    words.sinkTo("output", Format.TEXT::toMessage);
    assertRejected(pipeline::validate, "stage 'long-words' has no reader");
  }

  @Test
  void rejectsSideOutputOfMap() {
    words.getSideOutput(TAG).sinkTo("output", Format.TEXT::toMessage);
    assertRejected(pipeline::validate, "stage 'decode' cannot emit side output 'rejected'");
  }

  @Test
  void rejectsSideOutputNameWithTwoCodecs() {
    Stream<String> split =
        words.flatMap("split", (word, out) -> out.emit(TAG, word), Codecs.STRING);
    split.getSideOutput(TAG).sinkTo("first", Format.TEXT::toMessage);
    split
        .getSideOutput(new OutputTag<>("rejected", Format.BYTES))
        .sinkTo("second", Format.BYTES::toMessage);
    assertRejected(pipeline::validate, "stage 'split' has two side outputs named 'rejected'");
  }

  @Test
  void rejectsUnionOfKeyedAndUnkeyedStreams() {
    words.union(words.keyBy(word -> word, KeyType.STRING)).sinkTo("output", Format.TEXT::toMessage);
    assertRejected(pipeline::validate, "topic 'output' reads a union of a keyed and an unkeyed");
  }

  @Test
  void rejectsNullArguments() {
    assertRejected(() -> words.map("copy", word -> word, null), "the codec of 'copy' is null");
    assertRejected(() -> words.map("copy", null, Codecs.STRING), "the function of 'copy' is null");
    assertRejected(() -> words.keyBy(word -> word, null), "the keyType of 'keyBy after decode'");
  }

  @Test
  void rejectsBadNames() {
    assertRejected(() -> words.filter("decode", _ -> true), "stage name 'decode' is used twice");
    assertRejected(() -> pipeline.readFrom("words"), "topic name 'words' is used twice");
    assertRejected(() -> pipeline.readFrom("my words"), "topic name 'my words' must match");
  }

  @Test
  void rejectsNegativeDelay() {
    assertRejected(
        () -> words.combine("merge", word -> word, String::concat, Duration.ofSeconds(-1)),
        "the maxDelay of 'merge'");
  }

  private static void assertRejected(Runnable action, String expectedMessage) {
    assertThatThrownBy(action::run)
        .isInstanceOf(InvalidPipelineException.class)
        .hasMessageContaining(expectedMessage);
  }
}
