package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each output has its input's number, and the generation of the service that its call saw. */
class ReplacedValueTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 3, 6, true, 1 << 20);
  private static final int GENERATION_FACTOR = 1_000_000;

  private final Simulation simulation = new Simulation(1);
  private int generation;
  private boolean isServiceDown;
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, CONFIG, createPipeline());
  private final NumberClient client = new NumberClient(cluster);

  @BeforeEach
  void readFirstGeneration() {
    simulation.runFor(Duration.ofSeconds(3));
  }

  @Test
  void replaysWhatEachBlockHasSeenWithoutTheService() {
    for (int count = 0; count < 2; count++) {
      generation++;
      simulation.runFor(Duration.ofSeconds(2));
    }
    long nextNumber = client.getNextNumber();
    isServiceDown = true;
    crashAllWorkers();
    simulation.runFor(Duration.ofSeconds(15));

    assertCurrentFrom(nextNumber);
    assertThat(client.listReceived("results", 0).stream().map(each -> each / GENERATION_FACTOR))
        .contains(0L, 1L, 2L);
  }

  @Test
  void seesAReplacementFromTheTimeWhenNoWorkerRan() {
    crashAllWorkers();
    generation++;
    long nextNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(15));

    assertCurrentFrom(nextNumber);
  }

  @Test
  void seesAReplacementFromTheTimeWhenNoRecordArrived() {
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(3));
    generation++;
    long nextNumber = client.getNextNumber();
    client.resumeProducing();
    simulation.runFor(Duration.ofSeconds(3));

    assertCurrentFrom(nextNumber);
  }

  @Test
  void waitsForTheStoreOnceTheValueIsKnownToBeOutdated() {
    simulation.getObjectStore().setAvailable(false);
    generation++;
    simulation.runFor(Duration.ofSeconds(2));
    long nextNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(15));

    assertCurrentFrom(nextNumber);
  }

  @Test
  void failsOverWithoutTheServiceAndTheStore() {
    generation++;
    simulation.runFor(Duration.ofSeconds(15));
    isServiceDown = true;
    simulation.getObjectStore().setAvailable(false);
    Incarnation owner = cluster.readMetadata().getOwnerships().getRecord(new TaskId(0, 0)).owner();
    new Faults(cluster).crashNode(cluster.getNode(owner.node()), Faults.UNTIL_REPAIRED);
    long nextNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(client.listReceived("results", GENERATION_FACTOR + nextNumber))
        .anyMatch(each -> each % GENERATION_FACTOR % CONFIG.partitionCount() == 0);
    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(15));
    assertCurrentFrom(nextNumber);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing shows a replacement until the next periodic check",
      withExceptions = AssertionError.class)
  void seesAReplacementAtOnce() {
    generation++;
    long nextNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(3));

    assertCurrentFrom(nextNumber);
  }

  private void crashAllWorkers() {
    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(node -> new Faults(cluster).crashNode(node, Duration.ofSeconds(1)));
  }

  private void assertCurrentFrom(long minNumber) {
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));
    List<Long> outputs = client.listReceived("results", 0);
    assertThat(outputs.stream().map(each -> each % GENERATION_FACTOR))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
    assertThat(outputs.stream().filter(each -> each % GENERATION_FACTOR >= minNumber))
        .isNotEmpty()
        .allMatch(each -> each / GENERATION_FACTOR == generation);
    assertThat(cluster.findStatus().orElseThrow().waits()).isEmpty();
  }

  private Pipeline createPipeline() {
    var value =
        new ReplaceableValue("key") {
          @Override
          public Optional<Bytes> fetch() throws IOException {
            if (isServiceDown) {
              throw new IOException("the service is down");
            }
            return Optional.of(Bytes.wrap(new byte[generation]));
          }

          @Override
          public Optional<Bytes> fetchReplacement(Bytes latest) throws IOException {
            return fetch().filter(current -> !current.equals(latest));
          }
        };
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number % 7, KeyType.LONG)
        .map(
            "tag",
            number -> number + (long) GENERATION_FACTOR * value.getHistory().getLast().length(),
            Codecs.LONG)
        .sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }
}
