package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class ExternalValueTest {
  private enum Service {
    HAS_VALUE,
    LACKS_VALUE,
    DOWN
  }

  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 6, true, 1 << 20);

  private final Simulation simulation = new Simulation(1);
  private Service service = Service.LACKS_VALUE;
  private LongPredicate selectsNumber = _ -> true;
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, CONFIG, createPipeline());
  private final NumberClient client = new NumberClient(cluster);

  @Test
  void replaysAbsenceAndPresenceWithoutTheService() {
    simulation.runFor(Duration.ofSeconds(2));
    service = Service.HAS_VALUE;
    simulation.runFor(Duration.ofSeconds(2));
    service = Service.DOWN;
    long nextNumber = client.getNextNumber();
    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(node -> new Faults(cluster).crashNode(node, Duration.ofSeconds(1)));
    simulation.runFor(Duration.ofSeconds(15));

    assertExactOutputs();
    assertThat(client.listReceived("results", nextNumber)).isNotEmpty();
    assertThat(client.listReceived(Pipeline.DEAD_LETTER_TOPIC, 0))
        .isNotEmpty()
        .allMatch(number -> number < nextNumber);
  }

  @Test
  void waitsForTheServiceAndSaysSo() {
    service = Service.DOWN;
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(wait -> wait.contains("the service is down"));

    service = Service.HAS_VALUE;
    simulation.runFor(Duration.ofSeconds(5));
    assertExactOutputs();
    assertThat(client.listReceived(Pipeline.DEAD_LETTER_TOPIC, 0)).isEmpty();
  }

  @Test
  void failsOverWithoutTheStoreToAWorkerThatHasNotReadTheValue() {
    service = Service.HAS_VALUE;
    selectsNumber = number -> number % CONFIG.partitionCount() == 0;
    simulation.runFor(Duration.ofSeconds(15));
    simulation.getObjectStore().setAvailable(false);

    Incarnation owner = cluster.readMetadata().getOwnerships().getRecord(new TaskId(0, 0)).owner();
    new Faults(cluster).crashNode(cluster.getNode(owner.node()), Faults.UNTIL_REPAIRED);
    long nextNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(client.listReceived("results", nextNumber)).anyMatch(selectsNumber::test);
    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(15));
    assertExactOutputs();
  }

  @Test
  void letsDeployReplaceServiceThatNeverAnswers() {
    service = Service.DOWN;
    simulation.runFor(Duration.ofSeconds(5));
    cluster.deployPipeline(
        _ -> createPipeline(/* usesService= */ false), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    cluster.waitForDeploy();
    simulation.runFor(Duration.ofSeconds(5));

    assertExactOutputs();
    assertThat(client.listReceived("results", 0)).isNotEmpty();
  }

  private void assertExactOutputs() {
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));
    List<Long> outputs = new ArrayList<>(client.listReceived("results", 0));
    outputs.addAll(client.listReceived(Pipeline.DEAD_LETTER_TOPIC, 0));
    assertThat(outputs).doesNotHaveDuplicates().containsAll(client.acknowledged);
    assertThat(cluster.findStatus().orElseThrow().waits()).isEmpty();
  }

  private Pipeline createPipeline() {
    return createPipeline(/* usesService= */ true);
  }

  private Pipeline createPipeline(boolean usesService) {
    var value =
        new ExternalValue("key") {
          @Override
          public Optional<Bytes> fetch() throws IOException {
            return switch (service) {
              case HAS_VALUE -> Optional.of(Bytes.EMPTY);
              case LACKS_VALUE -> Optional.empty();
              case DOWN -> throw new IOException("the service is down");
            };
          }
        };
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map(
            "parse",
            message -> {
              long number = NumberClient.toNumber(message);
              return usesService && selectsNumber.test(number)
                  ? number + value.get().orElseThrow().length()
                  : number;
            },
            Codecs.LONG)
        .keyBy(number -> number % 7, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }
}
