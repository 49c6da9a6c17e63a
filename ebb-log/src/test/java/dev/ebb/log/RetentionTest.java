package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final TestCluster cluster = new TestCluster(1, 5);
  private final TestWriter writer = cluster.getNode(0).startWriter();

  @Test
  void recyclesTruncatedFilesWithoutExposingTheirOldEntries() {
    for (int second = 0; second < 61; second++) {
      cluster.runForMs(1000);
      cluster.metadata.directory.truncate(writer.incarnation, writer.acknowledgedEndIndex);
    }
    assertThat(cluster.getNode(1).getDisk().listFiles())
        .filteredOn(name -> name.startsWith("segment-"))
        .hasSizeBetween(1, 5);

    cluster.nodes.forEach(TestCluster.Node::crash);
    cluster.nodes.forEach(TestCluster.Node::start);
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void staleEmptyAnswersDeleteNothing() {
    cluster.metadata.setAnsweringStale(true);
    cluster.runForMs(12_000);
    cluster.metadata.setAnsweringStale(false);
    cluster.getNode(0).crashAndFence();

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void deletedLogFreesItsFilesForAnotherWriter() {
    cluster.runForMs(30_000);
    cluster.getNode(0).crashAndFence();
    cluster.waitUntilSealed(writer);
    cluster.metadata.directory.truncate(writer.incarnation, LogRange.OPEN);
    cluster.runForMs(3000);
    List<String> files = cluster.getNode(1).getDisk().listFiles();

    cluster.getNode(1).startWriter();
    cluster.runForMs(12_000);
    assertThat(cluster.getNode(1).getDisk().listFiles()).isEqualTo(files);
  }

  @Test
  void repairOutlivesAllOriginalReplicas() {
    cluster.runForMs(7000);
    for (int index = 0; index < 3; index++) {
      cluster.getNode(index).crashAndFence();
      cluster.runForMs(20_000);
    }

    cluster.assertAcknowledgedEntriesAreReadable(writer);
    assertThat(cluster.describeWaits()).isEmpty();
  }

  @Test
  void repairRestoresTheCopyOfNodeWithEmptyDisk() {
    cluster.runForMs(7000);
    writer.stopAppending();
    TestCluster.Node wiped = cluster.getNode(1);
    wiped.crash();
    wiped.machine.wipeDisks();
    wiped.start();
    cluster.runForMs(20_000);
    cluster.getNode(0).crashAndFence();
    cluster.waitUntilSealed(writer);
    List.of(2, 3, 4).forEach(index -> cluster.getNode(index).crashAndFence());

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void drainMovesSegmentsThatAreStillNeeded() {
    cluster.runForMs(12_000);
    TestCluster.Node draining = cluster.getNode(2);
    draining.setStatus(Member.Status.DRAINING);

    cluster.runForMs(14_000);
    assertThat(InMemoryMetadata.hasReplicasOn(cluster.metadata.directory, draining.id)).isTrue();
    cluster.simulation.runUntil(
        () -> !InMemoryMetadata.hasReplicasOn(cluster.metadata.directory, draining.id),
        Duration.ofSeconds(3));
    assertThat(cluster.getLog(writer).segments())
        .allSatisfy(segment -> assertThat(segment.replicas()).hasSize(3));
    List.of(0, 1, 2).forEach(index -> cluster.getNode(index).crashAndFence());
    assertThat(cluster.readAll(new LogRange(writer.incarnation, 0, 550), 0))
        .isEqualTo(writer.listPayloads(0, 550, 0));
  }
}
