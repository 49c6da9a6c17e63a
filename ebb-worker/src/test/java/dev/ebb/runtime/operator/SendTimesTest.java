package dev.ebb.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.runtime.eventtime.IngressStall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which times a deduplication with a period of 5 s compares. */
class SendTimesTest {
  private static final long START_MS = 1_800_000_000_000L;

  private final SingleTask task = new SingleTask(createPipeline());

  @Test
  void comparesTheTimestampsOfABacklog() {
    sendBatch(START_MS, 1, createMessage("repeated", START_MS));

    task.executor.offerStall(IngressStall.of(IngressStall.Kind.PAUSE, START_MS, START_MS + 12_000));
    sendBatch(
        START_MS + 12_000,
        2,
        createMessage("repeated", START_MS + 1000),
        createMessage("distinct", START_MS + 1000),
        createMessage("distinct", START_MS + 10_000));

    assertThat(task.outputs).containsExactly("repeated", "distinct", "distinct");
  }

  /** Its producer was waiting for another partition. */
  @Test
  void comparesTheOldTimestampsOfARightClockWithoutAStall() {
    sendBatch(START_MS, 1, createMessage("first", START_MS));

    sendBatch(
        START_MS + 12_000,
        1,
        createMessage("distinct", START_MS + 1000),
        createMessage("distinct", START_MS + 10_000));

    assertThat(task.outputs).containsExactly("first", "distinct", "distinct");
  }

  @Test
  @ExpectedToFail(
      value = "A new producer's old timestamps may be event times, or those of a slow clock",
      withExceptions = AssertionError.class)
  void comparesTheOldTimestampsOfANewProducerWithoutAStall() {
    sendBatch(
        START_MS + 12_000,
        1,
        createMessage("distinct", START_MS + 1000),
        createMessage("distinct", START_MS + 10_000));

    assertThat(task.outputs).containsExactly("distinct", "distinct");
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -10_000, 10_000})
  void comparesTheArrivalsOfAProducerWithAWrongClock(long errorMs) {
    for (long nowMs = START_MS; nowMs < START_MS + 30_000; nowMs += 1000) {
      sendBatch(
          nowMs,
          1,
          createMessage("at " + nowMs, nowMs + errorMs),
          createMessage("often", nowMs + errorMs));
      sendBatch(nowMs + 1, 2, createMessage("at " + nowMs, nowMs));
    }

    assertThat(task.outputs).filteredOn(text -> !text.equals("often")).hasSize(30);
    assertThat(task.outputs).filteredOn("often"::equals).hasSize(6);
  }

  /** The timestamps are event times of any age, and a duplicate has that of its original. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 4000, 30_000})
  void dropsDuplicatesWhateverTheirTimestamps(int maxAgeMs) {
    var random = new Random(maxAgeMs);
    var messages = new ArrayList<Message>();
    for (long nowMs = START_MS; nowMs < START_MS + 600_000; nowMs += 1000) {
      var batch = new ArrayList<Message>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        long ageMs = random.nextInt(4) == 0 ? 0 : random.nextInt(maxAgeMs);
        messages.add(createMessage("record " + messages.size(), nowMs - ageMs));
        batch.add(messages.getLast());
      }
      // It is from one of the last four batches.
      Message duplicate = messages.get(Math.max(0, messages.size() - 1 - random.nextInt(4)));
      batch.add(random.nextInt(batch.size() + 1), duplicate);
      sendBatch(nowMs, random.nextInt(2), batch.toArray(Message[]::new));
    }

    assertThat(task.outputs).doesNotHaveDuplicates().hasSameSizeAs(messages);
  }

  private void sendBatch(long nowMs, long producerId, Message... messages) {
    task.runBlock(nowMs, SingleTask.createBatch(producerId, 0, List.of(messages)));
    task.executor.offerWatermarks(task.executor.createWatermarkReport().createSummary().links());
  }

  private static Message createMessage(String text, long timestampMs) {
    return new Message(null, Format.TEXT.toMessage(text).value(), List.of(), timestampMs);
  }

  private static Pipeline createPipeline() {
    var pipeline = new Pipeline();
    SingleTask.readWords(pipeline)
        .keyBy(word -> word, KeyType.STRING)
        .deduplicate(Duration.ofSeconds(5))
        .keepFirst("unique")
        .sinkTo("out", Format.TEXT::toMessage);
    return pipeline;
  }
}
