package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With {@link Pipeline#stopOnException}, no record overtakes one that has failed. */
class StopOnExceptionTest {
  private static final long FAILING_NUMBER = 150;
  private static final int KEY_COUNT = 10;

  private enum Failure {
    FUNCTION,
    STACK_OVERFLOW,
    KEY_SELECTOR,
    FORMATTER,
    EXEMPT_STAGE,
    NONE
  }

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private NumberClient client;

  @ParameterizedTest
  @EnumSource(names = {"FUNCTION", "STACK_OVERFLOW", "KEY_SELECTOR", "FORMATTER"})
  void continuesInOrderAfterADeploy(Failure failure) {
    Ownership stopped = startAndStopTask(failure);
    assertThat(stopped.faults().lastError()).contains("the pipeline stops on exceptions");

    cluster.deployPipeline(_ -> createPipeline(Failure.NONE));

    assertThat(awaitResults(0)).contains(FAILING_NUMBER);
  }

  @ParameterizedTest
  @EnumSource(names = {"FUNCTION", "STACK_OVERFLOW", "KEY_SELECTOR", "FORMATTER"})
  void writesADeadLetterOnceAnOperatorSkipsTheRecord(Failure failure) {
    Ownership stopped = startAndStopTask(failure);

    cluster.submit(new OperatorRequest.SkipRecord(stopped.task().toString()));

    assertThat(awaitResults(1)).doesNotContain(FAILING_NUMBER);
  }

  @Test
  void writesADeadLetterForAnExemptStage() {
    startCluster(Failure.EXEMPT_STAGE);

    assertThat(awaitResults(1)).doesNotContain(FAILING_NUMBER);
  }

  private void startCluster(Failure failure) {
    var config = new ClusterConfig(1, false, 4, 3, true, 4 << 20);
    cluster = new SimulatedCluster(simulation, config, createPipeline(failure));
    client = new NumberClient(cluster);
    client.retryUntilAcknowledged(FAILING_NUMBER);
  }

  private Ownership startAndStopTask(Failure failure) {
    startCluster(failure);
    cluster.waitForStatus("a task stops", status -> status.tasks().stopped() == 1);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(client.listReceived("results", FAILING_NUMBER))
        .isNotEmpty()
        .noneMatch(number -> number % KEY_COUNT == FAILING_NUMBER % KEY_COUNT);
    return cluster.readMetadata().getOwnerships().getRecords().stream()
        .filter(record -> record.faults().isCrashLimitReached())
        .findAny()
        .orElseThrow();
  }

  private List<Long> awaitResults(int deadLetterCount) {
    cluster.waitForStatus("all tasks run", status -> status.isReady() && status.waits().isEmpty());
    simulation.runFor(Duration.ofSeconds(5));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.findStatus().orElseThrow().deadLetters()).isEqualTo(deadLetterCount);
    List<Long> received = client.listReceived("results", 0);
    assertThat(received)
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged.stream().filter(each -> each != FAILING_NUMBER).toList());
    return received;
  }

  private static Pipeline createPipeline(Failure failure) {
    var pipeline = new Pipeline();
    pipeline.stopOnException();
    pipeline.allowDeadLetters("parse");
    pipeline
        .readFrom("numbers")
        .map(
            "parse",
            message -> checkNumber(NumberClient.toNumber(message), failure == Failure.EXEMPT_STAGE),
            Codecs.LONG)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .filter("forward", _ -> true)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .map(
            "check",
            number ->
                failure == Failure.STACK_OVERFLOW && number == FAILING_NUMBER
                    ? recurseForever(number)
                    : checkNumber(number, failure == Failure.FUNCTION),
            Codecs.LONG)
        .keyBy(
            number -> checkNumber(number, failure == Failure.KEY_SELECTOR) % KEY_COUNT,
            KeyType.LONG)
        .sinkTo(
            "results",
            number -> NumberClient.toMessage(checkNumber(number, failure == Failure.FORMATTER)));
    return pipeline;
  }

  private static long checkNumber(long number, boolean isBroken) {
    if (isBroken && number == FAILING_NUMBER) {
      throw new IllegalStateException("the code is broken");
    }
    return number;
  }

  private static long recurseForever(long number) {
    return recurseForever(number + 1) + 1;
  }
}
