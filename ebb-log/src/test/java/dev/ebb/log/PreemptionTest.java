package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreemptionTest {
  private final TestCluster cluster = new TestCluster(1, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsSurviveTheLossOfAllPreemptibleNodes(boolean areOthersWorkers) {
    List<TestCluster.Node> stableNodes = addNodes(3, areOthersWorkers, false);
    List<TestCluster.Node> spotNodes = addNodes(9, true, true);
    List<TestWriter> writers = spotNodes.stream().map(TestCluster.Node::startWriter).toList();
    cluster.runForMs(6000);
    stableNodes.getFirst().crashAndFence();
    cluster.runForMs(10_000); // Only urgent repairs start this early.
    spotNodes.forEach(TestCluster.Node::crashAndFence);

    writers.forEach(cluster::assertAcknowledgedEntriesAreReadable);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 2300, 2600})
  void logsSurviveAPreemptionWhileTheOtherNodesAreSlow(int preemptionDelayMs) {
    List<TestCluster.Node> stableNodes = addNodes(2, true, false);
    List<TestCluster.Node> spotNodes = addNodes(3, true, true);
    List<TestWriter> writers = spotNodes.stream().map(TestCluster.Node::startWriter).toList();
    cluster.runForMs(1000);

    stableNodes.forEach(node -> node.machine.pause());
    cluster.runForMs(preemptionDelayMs);
    spotNodes.forEach(TestCluster.Node::crashAndFence);
    stableNodes.forEach(node -> node.machine.resume());

    writers.forEach(cluster::assertAcknowledgedEntriesAreReadable);
  }

  @Test
  void writerContinuesOnPreemptibleNodesIfTheOnlyOtherOneStaysUnwritable() {
    TestCluster.Node stableNode = cluster.addNode(false);
    TestWriter writer = addNodes(3, true, true).getFirst().startWriter();
    cluster.runForMs(1000);

    stableNode.getDisk().setFull(true);
    cluster.runForMs(6000);

    cluster.waitUntilDurable(writer, Duration.ofSeconds(10));
  }

  @Test
  void writersLeavePreemptibleSegmentsAsSoonAsAnotherNodeJoins() {
    TestWriter writer = addNodes(6, true, true).getFirst().startWriter();
    cluster.runForMs(1000);
    assertThat(writer.acknowledgedEndIndex).isPositive();
    TestCluster.Node stableNode = cluster.addNode(false);
    cluster.runForMs(1000);

    assertThat(cluster.getLog(writer).segments())
        .filteredOn(segment -> segment.isOpen())
        .isNotEmpty()
        .allSatisfy(segment -> assertThat(segment.replicas()).contains(stableNode.incarnation));
  }

  @Test
  void stableNodesShareTheCopiesEvenly() {
    addNodes(3, false, false);
    List<TestCluster.Node> spotNodes = addNodes(12, true, true);
    Collection<Member> members =
        cluster.metadata.createClient(cluster.leader.getLoop()).getMembers();

    assertThat(
            spotNodes.stream()
                .flatMap(
                    node ->
                        new Placement(members, node.id)
                            .chooseMembers(List.of(), 3, _ -> true).stream())
                .filter(member -> !member.descriptor().isPreemptible())
                .collect(Collectors.groupingBy(Member::getNodeId, Collectors.counting()))
                .values())
        .containsExactly(4L, 4L, 4L);
  }

  private List<TestCluster.Node> addNodes(int nodeCount, boolean isWorker, boolean isPreemptible) {
    return Stream.generate(() -> cluster.addNode(isWorker, isPreemptible))
        .limit(nodeCount)
        .toList();
  }
}
