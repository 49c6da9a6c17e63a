package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailureDetectionTest {
  private final Simulation simulation = new Simulation(1);
  private final HashChainWorkload workload = new HashChainWorkload();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new ClusterConfig(3, false, 9, 9, true, 1 << 20, 9, 3, 1),
          workload.createPipeline());
  private final SimulatedClient client = new SimulatedClient(cluster, workload);
  private final Faults faults = new Faults(cluster);

  @BeforeEach
  void runPastWarmUp() {
    simulation.runFor(Duration.ofSeconds(25));
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone-0", "zone-1", "zone-2"})
  void reassignsTheTasksOfAZoneThatIsCutOff(String zone) {
    List<SimulatedNode> inside = cluster.listNodes(node -> node.getZone().equals(zone));
    List<SimulatedNode> outside = cluster.listNodes(node -> !inside.contains(node));
    boolean needsElection = inside.contains(cluster.getLeader());

    faults.blockLinks(inside, outside, Faults.UNTIL_REPAIRED);
    faults.blockLinks(outside, inside, Faults.UNTIL_REPAIRED);
    simulation.runFor(Duration.ofMillis(needsElection ? 3500 : 2500));

    assertThat(listOwners()).isSubsetOf(outside);
    verifyOutputs();
  }

  /** The successors' replays must leave no trace, and must not be used for the later failure. */
  @ParameterizedTest
  @ValueSource(ints = {100, 600, 12_000})
  void staysExactIfASuspectedWorkerReturnsAndFailsLater(int runningMs) {
    SimulatedNode node = listOwners().getFirst();

    node.getMachine().pause();
    simulation.runFor(Duration.ofMillis(1200));
    node.getMachine().resume();
    simulation.runFor(Duration.ofMillis(runningMs));
    assertThat(listFencedNodes()).isEmpty();
    node.stop(Machine::kill);

    verifyOutputs();
  }

  @Test
  void recoversAPausedWorkersTasksBeforeItIsFenced() {
    SimulatedNode node = listOwners().getFirst();

    node.getMachine().pause();
    simulation.runFor(Duration.ofMillis(1900));
    assertThat(listFencedNodes()).isEmpty();
    simulation.getObjectStore().setAvailable(false);

    verifyOutputs();
    assertThat(listOwners()).doesNotContain(node);
  }

  @Test
  void toleratesAShortPartition() {
    List<SimulatedNode> inside = List.of(listOwners().getFirst());
    List<Member> members = List.copyOf(cluster.readMetadata().getMembership().getMembers());

    faults.blockLinks(inside, cluster.listNodes(_ -> true), Duration.ofMillis(1800));
    faults.blockLinks(cluster.listNodes(_ -> true), inside, Duration.ofMillis(1800));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.readMetadata().getMembership().getMembers())
        .containsExactlyElementsOf(members);
  }

  @Test
  void evictsAWorkerUntilItsNetworkIsFastAgain() {
    SimulatedNode slow = listOwners().getFirst();

    faults.delayLinks(
        List.of(slow), cluster.listNodes(_ -> true), Duration.ofMillis(300), Faults.UNTIL_REPAIRED);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(listOwners()).doesNotContain(slow);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(listFencedNodes()).containsExactly(slow.getId());

    faults.repairAll();
    cluster.waitUntil("the worker joins again", () -> listFencedNodes().isEmpty());
    verifyOutputs();
  }

  @Test
  void evictsNoWorkerIfAllLinksAreSlow() {
    List<SimulatedNode> nodes = cluster.listNodes(_ -> true);
    List<Member> members = List.copyOf(cluster.readMetadata().getMembership().getMembers());

    faults.delayLinks(nodes, nodes, Duration.ofMillis(150), Faults.UNTIL_REPAIRED);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.readMetadata().getMembership().getMembers())
        .containsExactlyElementsOf(members);
  }

  private List<SimulatedNode> listOwners() {
    return cluster.readMetadata().getOwnerships().getRecords().stream()
        .map(record -> cluster.getNode(record.owner().node()))
        .toList();
  }

  private List<NodeId> listFencedNodes() {
    return cluster.readMetadata().getMembership().getMembers().stream()
        .filter(member -> member.status() == Member.Status.FENCED)
        .map(Member::getNodeId)
        .toList();
  }

  private void verifyOutputs() {
    client.setActiveKeyCount(0);
    cluster.waitUntil("all outputs arrive", client::isComplete);
  }
}
