package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy that changes a key selector processes each record in flight once. */
class KeyChangeTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 6, true, 1 << 20);

  @ParameterizedTest(name = "new chain {0}, kill after {1} ms")
  @CsvSource({"false,-1", "true,-1", "false,0", "true,0", "false,300", "true,300", "true,1200"})
  void processesEachRecordOnce(boolean startsNewChain, long killDelayMs) {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, CONFIG, createPipeline(startsNewChain, 101));
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));

    for (int modulus : List.of(37, 53)) {
      int version = cluster.findStatus().orElseThrow().pipeline().version() + 1;
      cluster.deployPipeline(
          _ -> createPipeline(startsNewChain, modulus), /* mayChangeKeys= */ true);
      cluster.waitForStatus(
          "the version is current", status -> status.pipeline().version() == version);
      if (killDelayMs >= 0) {
        simulation.runFor(Duration.ofMillis(killDelayMs));
        new Faults(cluster)
            .crashNode(cluster.listNodes(SimulatedNode::isWorker).getLast(), Duration.ofSeconds(1));
      }
      cluster.waitForDeploy();
    }
    simulation.runFor(Duration.ofSeconds(5));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(client.listReceived("results", 0))
        .isNotEmpty()
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
    assertThat(client.listReceived(Pipeline.DEAD_LETTER_TOPIC, 0)).isEmpty();
  }

  @Test
  void countsBacklogOfStoppedTaskInItsWindows() {
    var simulation = new Simulation(1);
    var fatalNumber = new AtomicLong(-1);
    var cluster = new SimulatedCluster(simulation, CONFIG, createWindowPipeline(101, fatalNumber));
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(2));
    fatalNumber.set(client.getNextNumber());
    simulation.runFor(Duration.ofSeconds(10));
    cluster.deployPipeline(
        _ -> createWindowPipeline(37, new AtomicLong(-1)), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    cluster.waitForDeploy();
    List<Long> acknowledged = List.copyOf(client.acknowledged);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(client.listReceived("results", 0)).doesNotHaveDuplicates().containsAll(acknowledged);
  }

  private static Pipeline createWindowPipeline(int modulus, AtomicLong fatalNumber) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .trackEventTime("time", number -> number, Duration.ofMillis(10), Duration.ofHours(1))
        .keyBy(number -> number, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .keyBy(number -> number % modulus, KeyType.LONG)
        .window(Windows.tumbling(Duration.ofMillis(1)), number -> number)
        .aggregate(
            "latest",
            number -> {
              if (number == fatalNumber.get()) {
                throw new LinkageError("number " + number + " is fatal");
              }
              return number;
            },
            Math::max,
            Codecs.LONG)
        .sinkTo("results", result -> NumberClient.toMessage(result.value()));
    return pipeline;
  }

  private static Pipeline createPipeline(boolean startsNewChain, int modulus) {
    var pipeline = new Pipeline();
    Stream<Long> numbers =
        pipeline.readFrom("numbers").map("parse", NumberClient::toNumber, Codecs.LONG);
    (startsNewChain ? numbers.startNewChain() : numbers)
        .keyBy(number -> number % modulus, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }
}
