package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Events should flow during an outage of the object store or of the coordinators. */
class OutageAvailabilityTest {
  private static final int KEY_COUNT = 1000;
  private static final ValueState.Descriptor<String> TEXT =
      new ValueState.Descriptor<>("text", Codecs.STRING, "");

  private final Simulation simulation = new Simulation(1);

  @Test
  void eventsFlowWithoutTheStore() {
    assertEventsFlow(3, Long.MAX_VALUE, OutageAvailabilityTest::stopStore);
  }

  @Test
  @ExpectedToFail(
      value = "A low disk evicts uploaded runs, whose only copy is then in the store",
      withExceptions = AssertionError.class)
  void eventsFlowWithoutTheStoreOnALowDisk() {
    assertEventsFlow(3, 400 << 20, OutageAvailabilityTest::stopStore);
  }

  @Test
  void eventsFlowWithoutCoordinators() {
    assertEventsFlow(3, Long.MAX_VALUE, OutageAvailabilityTest::stopCoordinators);
  }

  @Test
  @ExpectedToFail(
      value = "The coordinators hold the other log replicas of a single worker",
      withExceptions = AssertionError.class)
  void eventsFlowWithoutCoordinatorsOnOneWorker() {
    assertEventsFlow(1, Long.MAX_VALUE, OutageAvailabilityTest::stopCoordinators);
  }

  private void assertEventsFlow(
      int workerCount, long diskBytes, Consumer<SimulatedCluster> startOutage) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .process("append", OutageAvailabilityTest::appendText, Codecs.LONG)
        .sinkTo("output", NumberClient::toMessage);
    var config = new ClusterConfig(3, false, workerCount, 2, true, 256 << 10, workerCount, 1, 1);
    var cluster = new SimulatedCluster(simulation, config, pipeline);
    var client = new NumberClient(cluster);
    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(node -> node.getStateDisk().setCapacityBytes(diskBytes));
    simulation.runFor(Duration.ofSeconds(40));

    startOutage.accept(cluster);
    simulation.runFor(Duration.ofSeconds(10));
    long minNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(client.listReceived("output", minNumber)).isNotEmpty();
  }

  private static void stopStore(SimulatedCluster cluster) {
    cluster.getSimulation().getObjectStore().setAvailable(false);
  }

  private static void stopCoordinators(SimulatedCluster cluster) {
    cluster.listNodes(SimulatedNode::isCoordinator).forEach(node -> node.stop(Machine::crash));
  }

  private static void appendText(long number, KeyedContext<Long, Long> context) {
    ValueState<String> text = context.getState(TEXT);
    text.set(text.get() + "x".repeat(2000));
    context.emit(number);
  }
}
