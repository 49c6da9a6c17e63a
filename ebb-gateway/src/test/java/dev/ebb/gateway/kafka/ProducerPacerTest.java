package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerPacerTest {
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(8);

  private final Simulation simulation = new Simulation(0);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final List<Runnable> inputActions = new ArrayList<>();
  private int urgentRequestCount;
  private ProducerPacer pacer = createPacer(/* hasSlowAcknowledgements= */ false);

  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, 2, 1",
    "apache-kafka-java, 5, 5",
    "librdkafka, 2, 2",
    "librdkafka, 1, 1"
  })
  void releasesResponsesOnlyWhenInputIsDue(String software, int windowSize, int expectedCount) {
    pacer.setSoftwareName(software);
    streamRequests(windowSize);

    assertThat(takeResponses()).isZero();
    runInputActions();
    assertThat(takeResponses()).isEqualTo(expectedCount);
  }

  @Test
  void promptsForTheNextTickAfterARequestHasMissedOne() {
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(2);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);

    List<Runnable> actionsAtTick = List.copyOf(inputActions);
    sendRequests(1);
    actionsAtTick.forEach(Runnable::run);
    assertThat(takeResponses()).isEqualTo(1);
  }

  @Test
  void spreadsAWindowOverFiveTicksIfAcknowledgementsAreSlow() {
    pacer = createPacer(/* hasSlowAcknowledgements= */ true);
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(5);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);
  }

  @Test
  void spreadsAcknowledgementsThatBecomeReadyAfterSeveralTicks() {
    pacer = createPacer(/* hasSlowAcknowledgements= */ true);
    pacer.setSoftwareName("apache-kafka-java");
    sendRequests(5);
    for (int tick = 0; tick < 10; tick++) {
      runInputActions();
      if (tick >= 3) {
        assertThat(takeResponses()).isEqualTo(1);
        sendRequests(1);
      }
    }
  }

  @Test
  void holdsNothingWhileSuspended() {
    streamRequests(2);
    pacer.suspend();
    sendRequests(1);
    assertThat(takeResponses()).isEqualTo(3);

    simulation.runFor(Duration.ofSeconds(1));
    sendRequests(1);
    assertThat(takeResponses()).isZero();
  }

  @Test
  void holdsNothingWhileBatchesAreFull() {
    streamRequests(4);
    pacer.addRequest(new RequestContent(true, 1, 16_000, null));
    assertThat(takeResponses()).isEqualTo(4);
    pacer.addRequest(new RequestContent(true, 1, 15_000, null));
    assertThat(takeResponses()).isEqualTo(2);
  }

  @Test
  void keepsPacingLargeBatchesThatLittleFollows() {
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(2);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);
    pacer.addRequest(new RequestContent(true, 100, 8000, null));
    sendRequests(takeResponses());
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);

    pacer.addRequest(new RequestContent(true, 100, 8000, null));

    assertThat(takeResponses()).isZero();
  }

  @Test
  void opensTheWindowAfterEachVeryLargeBatch() {
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(2);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);
    pacer.addRequest(new RequestContent(true, 2000, 120_000, null));
    sendRequests(takeResponses());
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);

    pacer.addRequest(new RequestContent(true, 2000, 120_000, null));

    assertThat(takeResponses()).isEqualTo(1);
  }

  @Test
  void releasesTheLastResponseOfAProducerThatHasStopped() {
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(2);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);
    simulation.runFor(STRAGGLER_TIMEOUT);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);
  }

  @Test
  void keepsTheWindowNarrowWhileTheWorkerIsLate() {
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(2);
    runInputActions();
    simulation.runFor(STRAGGLER_TIMEOUT);
    runInputActions();
    assertThat(takeResponses()).isEqualTo(1);
  }

  @Test
  void neverHoldsAResponseOfAProducerThatPausesAfterIt() {
    for (int index = 0; index < 20; index++) {
      sendRequests(2);
      assertThat(takeResponses()).isEqualTo(2);
      simulation.runFor(STRAGGLER_TIMEOUT.multipliedBy(2));
    }
  }

  @Test
  void reportsOnlyTheRequestThatHasWaitedForTheWindowAsUrgent() {
    pacer.setSoftwareName("apache-kafka-java");
    streamRequests(5);
    simulation.runFor(STRAGGLER_TIMEOUT);
    urgentRequestCount = 0;

    runInputActions();
    sendRequests(takeResponses());

    assertThat(urgentRequestCount).isEqualTo(1);
  }

  @Test
  void allowsOneRequestPerPartitionAndTickToAClientThatDoesNotCombineThem() {
    pacer.setSoftwareName("librdkafka");
    streamRequests(5);
    var requestCounts = new ArrayList<Integer>();
    int totalCount = 0;

    for (int tick = 0; tick < 6; tick++) {
      int startCount = totalCount;
      runInputActions();
      while (pacer.trySendResponse()) {
        pacer.addRequest(
            new RequestContent(true, 1, 100, new TopicPartition("input", totalCount++ % 12)));
      }
      requestCounts.add(totalCount - startCount);
    }

    assertThat(requestCounts).endsWith(12, 12, 12);
  }

  private ProducerPacer createPacer(boolean hasSlowAcknowledgements) {
    return new ProducerPacer(loop, new ManualSchedule(), hasSlowAcknowledgements, () -> {});
  }

  /** Keeps the window full for many ticks, and leaves it full. */
  private void streamRequests(int windowSize) {
    sendRequests(windowSize);
    for (int tick = 0; tick < 20; tick++) {
      runInputActions();
      sendRequests(takeResponses());
    }
  }

  private void sendRequests(int count) {
    for (int index = 0; index < count; index++) {
      pacer.addRequest(new RequestContent(true, 1, 100, null));
    }
  }

  private int takeResponses() {
    int count = 0;
    while (pacer.trySendResponse()) {
      count++;
    }
    return count;
  }

  private void runInputActions() {
    List<Runnable> actions = List.copyOf(inputActions);
    inputActions.clear();
    actions.forEach(Runnable::run);
  }

  private final class ManualSchedule implements InputSchedule {
    @Override
    public long getStragglerTimeoutNanos() {
      return STRAGGLER_TIMEOUT.toNanos();
    }

    @Override
    public void onUrgentRequest(Object connection) {
      urgentRequestCount++;
    }

    @Override
    public void whenInputIsDue(Runnable action) {
      inputActions.add(action);
    }
  }
}
