package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.replica.SegmentStore;
import dev.ebb.log.writer.LogWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogWriterTest {
  @Test
  void rollsSegmentsOnItsNodeAndTwoSuccessors() {
    var cluster = new TestCluster(1, 5);
    TestWriter writer = cluster.getNode(3).startWriter();
    cluster.runForMs(16_000);

    assertThat(listClosedNodeSets(cluster, writer))
        .containsExactly(List.of(0, 3, 4), List.of(0, 3, 4), List.of(0, 3, 4));
    assertThat(writer.maxLatencyMs).isLessThan(50);
    writer.stopAppending();
    cluster.waitUntilDurable(writer, TestCluster.TIMEOUT);
    assertThat(writer.log.getUnacknowledgedBytes()).isZero();
  }

  @Test
  void leavesPausedReplicaWhileCoordinatorsAreDown() {
    var cluster = new TestCluster(2, 4);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(1000);
    cluster.metadata.setAvailable(false);
    cluster.runForMs(20_000);
    cluster.getNode(1).machine.pause();
    cluster.runForMs(20_000);

    cluster.waitUntilDurable(writer, Duration.ofMillis(50));
    assertThat(writer.maxLatencyMs).isLessThan(150);
    cluster.getNode(0).crashAndFence();
    cluster.metadata.setAvailable(true);
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void twoWorkersContinueWithoutTheCoordinatorNodes() {
    var cluster = new TestCluster(3, 2);
    var coordinators = List.of(cluster.addNode(false), cluster.addNode(false));
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(1000);
    cluster.metadata.setAvailable(false);
    coordinators.forEach(TestCluster.Node::crash);
    cluster.runForMs(10_000);

    cluster.waitUntilDurable(writer, Duration.ofMillis(50));
  }

  @Test
  void drainingWriterContinuesOnTwoWorkersWithoutTheCoordinatorNode() {
    var cluster = new TestCluster(3, 3);
    TestCluster.Node coordinator = cluster.addNode(false);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.getNode(0).setStatus(Member.Status.DRAINING);
    cluster.runForMs(2000);
    cluster.metadata.setAvailable(false);
    coordinator.crash();
    cluster.runForMs(10_000);

    cluster.waitUntilDurable(writer, Duration.ofMillis(50));
  }

  @Test
  void usesTwoReplicasButNeverOneAndReturnsToThree() {
    var cluster = new TestCluster(4, 3);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(1000);
    cluster.getNode(1).crashAndFence();
    cluster.runForMs(1000);
    cluster.waitUntilDurable(writer, Duration.ofMillis(50));

    cluster.getNode(2).crashAndFence();
    long endIndex = writer.log.getNextIndex();
    cluster.runForMs(10_000);
    assertThat(writer.acknowledgedEndIndex).isLessThanOrEqualTo(endIndex);

    cluster.getNode(2).start();
    cluster.waitUntilDurable(writer, Duration.ofMillis(200));
    cluster.getNode(1).start();
    cluster.runForMs(200);
    assertThat(cluster.getLog(writer).segments())
        .filteredOn(Segment::isOpen)
        .isNotEmpty()
        .allSatisfy(segment -> assertThat(segment.replicas()).hasSize(3));
    cluster.getNode(0).crashAndFence();
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void pausesOfTheWriterCauseNoSwitch() {
    var cluster = new TestCluster(5, 4);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    for (int round = 0; round < 10; round++) {
      writer.appendEntry(1000);
      cluster.getNode(0).machine.pause();
      cluster.runForMs(300);
      cluster.getNode(0).machine.resume();
      cluster.runForMs(50);
    }

    assertThat(listClosedNodeSets(cluster, writer)).isEmpty();
  }

  @Test
  void shortPausesOfPeerDoNotCostTheThirdCopy() {
    var cluster = new TestCluster(6, 3);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    for (int round = 0; round < 30; round++) {
      cluster.getNode(1).machine.pause();
      cluster.runForMs(150);
      cluster.getNode(1).machine.resume();
      cluster.runForMs(250);
    }

    assertThat(listClosedNodeSets(cluster, writer)).containsOnly(List.of(0, 1, 2)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 260", "4, 3, 120", "6, 3, 120"})
  void repeatedStallsOfReplicasDelayEntriesNoMoreThanTheFirst(
      int nodeCount, int minCopyCount, long maxLatencyMs) {
    var cluster = new TestCluster(6, nodeCount);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    for (int round = 0; round < 12; round++) {
      var machine = cluster.getNode(1 + round % (nodeCount - 1)).machine;
      machine.pause();
      cluster.runForMs(800);
      machine.resume();
      cluster.runForMs(3000);
    }

    assertThat(writer.maxLatencyMs).isLessThanOrEqualTo(maxLatencyMs);
    assertThat(listClosedNodeSets(cluster, writer)).allMatch(set -> set.size() >= minCopyCount);
    cluster.getNode(0).crashAndFence();
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void stopsLeavingReplicasIfAllOfThemOftenLag() {
    var cluster = new TestCluster(6, 5);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    for (int round = 0; round < 200; round++) {
      var machine = cluster.getNode(1 + round % 4).machine;
      machine.pause();
      cluster.runForMs(110);
      machine.resume();
      cluster.runForMs(10);
    }

    assertThat(listClosedNodeSets(cluster, writer)).hasSizeLessThan(20);
  }

  @Test
  void resumesAfterBeingCutOffFromAllPeers() {
    var cluster = new TestCluster(7, 4);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    for (int peer = 1; peer < 4; peer++) {
      cluster.simulation.partition(cluster.getNode(0).machine, cluster.getNode(peer).machine);
    }
    cluster.runForMs(20_000);
    cluster.simulation.heal();

    cluster.waitUntilDurable(writer, Duration.ofSeconds(6));
  }

  @Test
  void leavesFullDiskAndContinuesOnceAllDisksHaveSpaceAgain() {
    var cluster = new TestCluster(8, 4);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    cluster.getNode(1).getDisk().setCapacityBytes(SegmentStore.RESERVED_BYTES);
    cluster.runForMs(1000);
    assertThat(writer.maxLatencyMs).isLessThan(50);

    cluster.nodes.forEach(node -> node.getDisk().setCapacityBytes(SegmentStore.RESERVED_BYTES));
    cluster.runForMs(2000);
    assertThat(writer.log.getNextIndex() - writer.acknowledgedEndIndex).isGreaterThan(90);
    cluster.metadata.directory.truncate(writer.incarnation, LogRange.OPEN);
    assertThat(cluster.getLog(writer).startIndex()).isEqualTo(writer.acknowledgedEndIndex);

    cluster.nodes.forEach(node -> node.getDisk().setCapacityBytes(1L << 30));
    cluster.waitUntilDurable(writer, Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void idleWriterClosesAllSegmentsOnDrainingNode(int drainingIndex) {
    var cluster = new TestCluster(9, 4);
    TestWriter writer = cluster.getNode(0).startWriter();
    cluster.runForMs(500);
    writer.stopAppending();
    TestCluster.Node draining = cluster.getNode(drainingIndex);
    draining.setStatus(Member.Status.DRAINING);
    cluster.runForMs(100);
    cluster.metadata.directory.truncate(writer.incarnation, LogRange.OPEN);

    assertThat(InMemoryMetadata.hasReplicasOn(cluster.metadata.directory, draining.id)).isFalse();
  }

  @Test
  void rejectsOversizedEntry() {
    LogWriter writer = new TestCluster(10, 3).getNode(0).startWriter().log;
    var part = new LogPart(0, Bytes.wrap(new byte[1 << 20]));

    assertThatThrownBy(() -> writer.append(Collections.nCopies(48, part)))
        .hasMessageContaining("exceeds the limit");
    assertThat(writer.getNextIndex()).isZero();
  }

  private static List<List<Integer>> listClosedNodeSets(TestCluster cluster, TestWriter writer) {
    return cluster.getLog(writer).segments().stream()
        .filter(segment -> !segment.isOpen())
        .map(segment -> segment.replicas().stream().map(replica -> replica.node().value()).toList())
        .toList();
  }
}
