package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.worker.topic.DiscardBatch;
import dev.ebb.worker.topic.RedriveBatch;
import dev.ebb.worker.topic.SourcePayload;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dead letter outlasts any time and a resharding, until it is replayed or discarded. */
class DeadLetterLifecycleTest extends RestoreFixture {
  private static final int NEW_SHARD_COUNT = 3;
  private static final int KEY_COUNT = 10;
  private static final int NUMBER_COUNT = 100;
  private static final Duration BACKUP_AGE = Duration.ofDays(30);
  private static final ValueState.Descriptor<Long> TOTAL =
      new ValueState.Descriptor<>("total", Codecs.LONG, 0L);

  /** Sums each key's numbers. If it is faulty, it fails for every third number and every timer. */
  private record Summing(boolean isFaulty) implements KeyedProcessFunction<Long, Long, Long> {
    @Override
    public void process(Long number, KeyedContext<Long, Long> context) {
      if (number < KEY_COUNT) {
        context.setTimer(context.getTimeMs() + 1000);
      } else if (isFaulty && number % 3 == 0) {
        throw new IllegalStateException("a faulty call");
      }
      context.getState(TOTAL).set(context.getState(TOTAL).get() + number);
    }

    @Override
    public void onTimer(long timeMs, KeyedContext<Long, Long> context) {
      if (isFaulty) {
        throw new IllegalStateException("a faulty timer");
      }
      context.emit(context.getState(TOTAL).get());
    }
  }

  @BeforeEach
  void restoreOldDeadLetters() throws Exception {
    startCluster(createPipeline(/* isFaulty= */ true));
    sendNumbers(0, LongStream.range(0, NUMBER_COUNT));
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    writeBackup();
    restoreCluster(NEW_SHARD_COUNT, BACKUP_AGE);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
  }

  @Test
  void givesTheFaultlessTotalsAfterAFixAndAReplay() {
    deployFix();

    sendToAllPartitions(deadLetter -> deadLetter.value() != null, RedriveBatch::new);
    sendToAllPartitions(_ -> true, RedriveBatch::new);
    sendToAllPartitions(_ -> true, RedriveBatch::new);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    assertThat(consumer.listReceived("totals", 0))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, NUMBER_COUNT)
                .boxed()
                .collect(
                    Collectors.toMap(number -> number % KEY_COUNT, number -> number, Long::sum))
                .values());
    assertThat(readAllDeadLetters()).isEmpty();
  }

  @Test
  void keepsTheDeadLettersOfAReplayThatFailsAgain() {
    int deadLetterCount = readAllDeadLetters().size();

    sendToAllPartitions(_ -> true, RedriveBatch::new);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    assertThat(readAllDeadLetters()).hasSize(deadLetterCount).hasSize(30 + KEY_COUNT);
  }

  @Test
  void neitherReplaysNorKeepsDiscardedDeadLetters() {
    List<Message> discarded = readDeadLetters(0);
    List<Message> pending = readDeadLetters(1);

    sendCommand(0, new DiscardBatch(discarded.stream().map(RedriveHeader.Id::of).toList()));
    sendCommand(0, new RedriveBatch(discarded));
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    assertThat(discarded).isNotEmpty();
    assertThat(readDeadLetters(0)).isEmpty();
    assertThat(readDeadLetters(1)).isNotEmpty().isEqualTo(pending);
  }

  @Test
  void replaysTheTimersOfEarlierReleasesOnce() {
    deployFix();

    for (int attempt = 0; attempt < 2; attempt++) {
      sendToAllPartitions(
          deadLetter -> deadLetter.value() == null,
          timers -> new RedriveBatch(timers.stream().map(this::removeRedriveHeader).toList()));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    assertThat(consumer.listReceived("totals", 0)).hasSize(KEY_COUNT);
  }

  private void deployFix() {
    deployPipeline(() -> createPipeline(/* isFaulty= */ false));
  }

  private Message removeRedriveHeader(Message deadLetter) {
    List<Message.Header> headers = deadLetter.headers();
    return new Message(
        deadLetter.key(), null, headers.subList(0, headers.size() - 1), deadLetter.timestampMs());
  }

  private void sendToAllPartitions(
      Predicate<Message> filter, Function<List<Message>, SourcePayload> commandFactory) {
    for (int partition = 0; partition < NEW_SHARD_COUNT; partition++) {
      sendCommand(
          partition,
          commandFactory.apply(readDeadLetters(partition).stream().filter(filter).toList()));
    }
  }

  private List<Message> readAllDeadLetters() {
    return IntStream.range(0, NEW_SHARD_COUNT)
        .mapToObj(this::readDeadLetters)
        .flatMap(List::stream)
        .toList();
  }

  private static Pipeline createPipeline(boolean isFaulty) {
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .process("sum", new Summing(isFaulty), Codecs.LONG)
        .sinkTo("totals", NumberClient::toMessage);
    return pipeline;
  }
}
