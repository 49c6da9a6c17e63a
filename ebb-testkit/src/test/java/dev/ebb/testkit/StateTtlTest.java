package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateTtlTest {
  private static final Duration TTL = Duration.ofSeconds(10);
  private static final ValueState.Descriptor<String> LAST =
      new ValueState.Descriptor<>("last", Codecs.STRING, "-").withTtl(TTL);
  private static final MapState.Descriptor<String, Integer> LENGTHS =
      new MapState.Descriptor<>("lengths", Codecs.STRING, Codecs.INT).withTtl(TTL);
  private static final ListState.Descriptor<String> WORDS =
      new ListState.Descriptor<>("all/words", Codecs.STRING).withTtl(TTL);
  private static final BlobState.Descriptor<String> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.STRING).withTtl(TTL);

  @Test
  void expiresEachEntryAfterItsLastWrite() {
    try (TestDriver driver = TestDriver.startStages(StateTtlTest::defineStages)) {
      driver.sendText("in", "a");
      driver.sendText("in", "b");
      driver.advanceTime(Duration.ofSeconds(4));
      driver.sendText("in", "b");
      driver.advanceTime(Duration.ofMillis(5999));
      assertThat(readState(driver)).isEqualTo("b [a, b] [a, b, b] 1");
      driver.advanceTime(Duration.ofMillis(1));
      assertThat(readState(driver)).isEqualTo("b [b] [b] -1");
      driver.advanceTime(Duration.ofSeconds(4));
      assertThat(readState(driver)).isEqualTo("- [] [] -1");
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  @Test
  void keepsEntryThatIsWrittenAgainAfterRemoval() {
    try (TestDriver driver = TestDriver.startStages(StateTtlTest::defineStages)) {
      driver.sendText("in", "a");
      driver.sendText("in", "b");
      driver.sendText("in", "clear");
      driver.advanceTime(Duration.ofSeconds(9));
      driver.sendText("in", "a");
      driver.advanceTime(Duration.ofSeconds(9));
      assertThat(readState(driver)).isEqualTo("a [a] [a] 1");
    }
  }

  @Test
  void deletesManyLargeEntriesOfOneDeadline() {
    try (TestDriver driver = TestDriver.startStages(StateTtlTest::defineStages)) {
      IntStream.range(0, 60).forEach(index -> driver.sendText("in", "x".repeat(100 + index)));
      driver.advanceTime(TTL);
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  @Test
  void joinsRecordsThatArriveWithinInterval() {
    try (TestDriver driver =
        TestDriver.configureStages(
                pipeline ->
                    pipeline
                        .readFrom("words")
                        .map("decode", Format.TEXT::readValue, Codecs.STRING)
                        .keyBy(String::length, KeyType.INT)
                        .join(
                            "match",
                            pipeline
                                .readFrom("lengths")
                                .map(
                                    "parse",
                                    message -> Integer.valueOf(Format.TEXT.readValue(message)),
                                    Codecs.INT)
                                .keyBy(length -> length, KeyType.INT),
                            TTL,
                            (word, length) -> word + length,
                            Codecs.STRING)
                        .sinkTo("out", Format.TEXT::toMessage))
            .setShardCount(4)
            .start()) {
      driver.sendText("words", "ab");
      driver.sendText("words", "c");
      driver.advanceTime(Duration.ofSeconds(9));
      driver.sendText("lengths", "2");
      driver.sendText("words", "de");
      driver.advanceTime(Duration.ofSeconds(1));
      driver.sendText("lengths", "1");
      assertThat(driver.takeTexts("out")).containsExactly("ab2", "de2");
      driver.advanceTime(TTL);
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  private static String readState(TestDriver driver) {
    driver.sendText("in", "read");
    return driver.takeTexts("out").getLast();
  }

  private static void defineStages(Pipeline pipeline) {
    pipeline
        .readFrom("in")
        .map("decode", Format.TEXT::readValue, Codecs.STRING)
        .keyBy(_ -> 0, KeyType.INT)
        .process("store", StateTtlTest::runCommand, Codecs.STRING)
        .sinkTo("out", Format.TEXT::toMessage);
  }

  private static void runCommand(String word, KeyedContext<Integer, String> context) {
    switch (word) {
      case "read" ->
          context.emit(
              "%s %s %s %d"
                  .formatted(
                      context.getState(LAST).get(),
                      context.getState(LENGTHS).getKeys(),
                      context.getState(WORDS).getAll(),
                      context.getState(BLOBS).read("a", 0, new byte[0], 0)));
      case "clear" -> {
        context.getState(LAST).clear();
        context.getState(LENGTHS).clear();
        context.getState(WORDS).clear();
      }
      default -> {
        context.getState(LAST).set(word);
        context.getState(LENGTHS).put(word, word.length());
        context.getState(WORDS).add(word);
        context.getState(BLOBS).put(word, new byte[1]);
      }
    }
  }
}
