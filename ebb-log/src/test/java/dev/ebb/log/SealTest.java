package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SealTest {
  private final TestCluster cluster = new TestCluster(1, 3);
  private final TestCluster.Node writerNode = cluster.getNode(0);
  private final TestCluster.Node firstPeer = cluster.getNode(1);
  private final TestCluster.Node secondPeer = cluster.getNode(2);
  private final TestWriter writer = writerNode.startWriter();

  @BeforeEach
  void writeEntries() {
    cluster.runForMs(1000);
  }

  @Test
  void sealsLogOfDeadWriterWithinTensOfMilliseconds() {
    writerNode.machine.pause();
    writerNode.setStatus(Member.Status.FENCED);

    cluster.simulation.runUntil(() -> cluster.getLog(writer).isSealed(), Duration.ofMillis(30));
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void liveWriterGetsNoAcknowledgementPastTheSeal() {
    cluster.metadata.setStatus(writerNode.id, Member.Status.FENCED);
    cluster.runForMs(5000);

    assertThat(writer.log.getNextIndex()).isGreaterThan(cluster.getLog(writer).endIndex());
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void copiesSegmentThatOnlyOneRespondingReplicaHas() {
    TestCluster.Node newNode = cluster.addNode(true);
    firstPeer.crashAndFence();
    writerNode.crashAndFence();
    cluster.waitUntilSealed(writer);
    secondPeer.crashAndFence();

    assertThat(cluster.getLog(writer).segments())
        .allSatisfy(segment -> assertThat(segment.replicas()).contains(newNode.incarnation));
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void sealsLogWhoseOnlyUnrestartedReplicaIsCorrupt() {
    // Only the second peer stores the last entries, so the seal must copy them from there.
    List<TestCluster.Node> slowNodes = List.of(writerNode, firstPeer);
    List<Cancellable> delays =
        slowNodes.stream().map(node -> node.machine.delayIo(Duration.ofHours(1))).toList();
    cluster.runForMs(40);
    for (int round = 0; round < 10; round++) {
      secondPeer.getDisk().corruptFiles(16, cluster.simulation.getRandom());
    }
    slowNodes.forEach(TestCluster.Node::crash);
    delays.forEach(Cancellable::cancel);
    slowNodes.forEach(TestCluster.Node::start);

    cluster.waitUntilSealed(writer);
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void survivesRestartOfAllNodes() {
    cluster.runForMs(6000);
    cluster.nodes.forEach(TestCluster.Node::crash);
    cluster.nodes.forEach(TestCluster.Node::start);

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void twoOldDisksAndALateThirdLoseNothing() throws IOException {
    waitForRecordedEnd();
    Map<String, byte[]> firstFiles = firstPeer.copyFiles();
    Map<String, byte[]> secondFiles = secondPeer.copyFiles();
    cluster.runForMs(100);
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    firstPeer.replaceFiles(firstFiles);
    secondPeer.replaceFiles(secondFiles);
    firstPeer.start();
    secondPeer.start();
    cluster.runForMs(30_000);
    List<String> waits = cluster.describeWaits();
    writerNode.start();

    cluster.assertAcknowledgedEntriesAreReadable(writer);
    assertThat(waits.getFirst()).contains("node-0 does not respond", "empty directory");
  }

  @Test
  void takesLongestOfTwoRestartedReplicasWhenThirdReturnsEmpty() throws IOException {
    Map<String, byte[]> oldFiles = firstPeer.copyFiles();
    cluster.runForMs(2000);
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    firstPeer.replaceFiles(oldFiles);
    writerNode.machine.wipeDisks();
    cluster.nodes.forEach(TestCluster.Node::start);
    cluster.waitUntilSealed(writer);
    secondPeer.crashAndFence();

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForPausedReplicaWhenTheOtherHasOldOrEmptyDisk(boolean isEmpty) throws IOException {
    Map<String, byte[]> oldFiles = isEmpty ? Map.of() : firstPeer.copyFiles();
    cluster.runForMs(2000);
    secondPeer.machine.pause();
    writerNode.crashAndFence();
    firstPeer.crash();
    firstPeer.replaceFiles(oldFiles);
    firstPeer.start();
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
    assertThat(cluster.describeWaits().getFirst())
        .contains("node-2 does not respond", isEmpty ? "node-1 has lost" : "node-1 has restarted");
    secondPeer.machine.resume();
    cluster.assertAcknowledgedEntriesAreReadable(writer);
    assertThat(cluster.describeWaits()).isEmpty();
  }

  @Test
  void waitsForBothReplicasOfTwoReplicaSegmentAfterRestart() throws IOException {
    secondPeer.crashAndFence();
    cluster.runForMs(1000);
    Map<String, byte[]> oldFiles = firstPeer.copyFiles();
    cluster.runForMs(1000);
    writerNode.crashAndFence();
    firstPeer.crash();
    firstPeer.replaceFiles(oldFiles);
    firstPeer.start();
    secondPeer.start();
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
    writerNode.start();
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void waitsForLastReplicaAfterUnfinishedCopiesToEmptyDisks() {
    // The writer uses up its spare, whose absence from both disks would also stop the seal.
    cluster.metadata.setAvailable(false);
    cluster.runForMs(6000);
    List<TestCluster.Node> wipedNodes = List.of(writerNode, firstPeer);
    for (TestCluster.Node node : wipedNodes) {
      node.crash();
      node.machine.wipeDisks();
      cluster.simulation.partition(node.machine, secondPeer.machine);
    }
    cluster.metadata.setAvailable(true);
    // The leader asks both nodes for a copy. Each creates a file, and cannot fetch the entries.
    wipedNodes.forEach(TestCluster.Node::start);
    cluster.runForMs(10_000);
    secondPeer.machine.pause();
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
    assertThat(cluster.describeWaits().getFirst())
        .contains("node-0 has lost", "node-1 has lost", "node-2 does not respond");
    cluster.simulation.heal();
    secondPeer.machine.resume();
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void waitsWhenAllDisksAreOldAndHaveEverySegment() throws IOException {
    List<Map<String, byte[]>> oldFiles = new ArrayList<>();
    for (TestCluster.Node node : cluster.nodes) {
      oldFiles.add(node.copyFiles());
    }
    cluster.runForMs(1500);
    for (TestCluster.Node node : cluster.nodes) {
      node.crash();
      node.replaceFiles(oldFiles.removeFirst());
    }
    cluster.nodes.forEach(TestCluster.Node::start);
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
    assertThat(cluster.describeWaits().getFirst()).contains("has acknowledged entry");
  }

  @Test
  @ExpectedToFail(
      value = "the disks and the metadata are the same as after a crash 100 ms earlier",
      withExceptions = AssertionError.class)
  void waitsWhenAllDisksLackOnlyEntriesAfterTheRecordedEnd() throws IOException {
    waitForRecordedEnd();
    List<Map<String, byte[]>> oldFiles = new ArrayList<>();
    for (TestCluster.Node node : cluster.nodes) {
      oldFiles.add(node.copyFiles());
    }
    cluster.runForMs(100);
    for (TestCluster.Node node : cluster.nodes) {
      node.crash();
      node.replaceFiles(oldFiles.removeFirst());
    }
    cluster.nodes.forEach(TestCluster.Node::start);
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).endIndex())
        .isGreaterThanOrEqualTo(writer.acknowledgedEndIndex);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void losesNothingSilentlyToOldDisksUnlessTheMachinesReboot(int oldDiskCount) {
    waitForRecordedEnd();
    List<Runnable> restores =
        Stream.of(writerNode, firstPeer, secondPeer)
            .limit(oldDiskCount)
            .map(node -> node.getDisk().takeSnapshot())
            .toList();
    cluster.runForMs(100);
    cluster.nodes.forEach(node -> node.machine.kill());
    restores.forEach(Runnable::run);
    cluster.nodes.forEach(TestCluster.Node::start);
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isEqualTo(oldDiskCount < 3);
    if (oldDiskCount < 3) {
      cluster.assertAcknowledgedEntriesAreReadable(writer);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a witness can show that a disk is old, but not that it is current",
      withExceptions = AssertionError.class)
  void sealsWithoutAnAbsentReplicaIfARestartedProcessHasItsWholeFile() {
    waitForRecordedEnd();
    List<TestCluster.Node> peers = List.of(firstPeer, secondPeer);
    peers.forEach(node -> node.machine.kill());
    writerNode.crashAndFence();
    peers.forEach(TestCluster.Node::start);
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isTrue();
  }

  @Test
  void sealsWithoutAnAbsentReplicaIfTheOthersHaveOnlyRejoined() {
    waitForRecordedEnd();
    for (TestCluster.Node node : List.of(firstPeer, secondPeer)) {
      node.rejoin();
      node.rejoin();
    }
    writerNode.crashAndFence();

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void waitsForAnAbsentReplicaIfTheOthersHaveRestartedBeforeTheyRejoined() {
    waitForRecordedEnd();
    List<TestCluster.Node> peers = List.of(firstPeer, secondPeer);
    peers.forEach(TestCluster.Node::crash);
    writerNode.crashAndFence();
    peers.forEach(TestCluster.Node::start);
    peers.forEach(TestCluster.Node::rejoin);
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
  }

  @Test
  void waitsWhenAllDisksAreEmpty() {
    for (TestCluster.Node node : cluster.nodes) {
      node.crash();
      node.machine.wipeDisks();
    }
    cluster.nodes.forEach(TestCluster.Node::start);
    cluster.runForMs(30_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
  }

  @Test
  void corruptBlocksOnTwoReplicasLoseNothing() throws IOException {
    cluster.runForMs(6000);
    cluster.nodes.forEach(TestCluster.Node::crash);
    for (TestCluster.Node node : List.of(writerNode, firstPeer)) {
      Map<String, byte[]> files = node.copyFiles();
      for (byte[] content : files.values()) {
        for (int position = 20_000 * (node.id.value() + 1);
            position < content.length;
            position += 997) {
          content[position] ^= 1;
        }
      }
      node.replaceFiles(files);
    }
    cluster.nodes.forEach(TestCluster.Node::start);

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  private void waitForRecordedEnd() {
    long recordedEndIndex = cluster.getLog(writer).durableEndIndex();
    cluster.simulation.runUntil(
        () -> cluster.getLog(writer).durableEndIndex() > recordedEndIndex, TestCluster.TIMEOUT);
  }
}
