package dev.ebb.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Entry;
import dev.ebb.log.LogPart;
import dev.ebb.log.SegmentId;
import dev.ebb.log.TestCluster;
import dev.ebb.log.TestWriter;
import dev.ebb.simulation.Fuzzer;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer with one segment on three nodes, whose files are damaged. */
class CorruptionTest {
  private static final int SALT_OFFSET = 10;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final TestWriter writer = cluster.getNode(0).startWriter();

  @BeforeEach
  void writeOneSegment() {
    cluster.runForMs(3000);
    writer.stopAppending();
    cluster.waitUntilDurable(writer, TestCluster.TIMEOUT);
  }

  @Test
  void readsRunningReplicasThatAreCorruptAtDifferentEntries() throws IOException {
    corruptEntries(1, 0, 50, 51);
    corruptEntries(2, 10, 52);
    cluster.getNode(0).crashAndFence();

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void sealsAndRepairsRestartedReplicasThatAreAllCorrupt(int diskCount) throws IOException {
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    corruptEntries(0, 0, 50, 90);
    corruptEntries(1, 10, 60);
    corruptEntries(2, 20, 50);
    cluster.nodes.subList(diskCount, 3).forEach(node -> node.machine.wipeDisks());
    cluster.nodes.forEach(TestCluster.Node::start);

    cluster.assertAcknowledgedEntriesAreReadable(writer);

    cluster.runForMs(30_000);
    assertThat(cluster.describeWaits()).isEmpty();
    cluster.nodes.subList(1, 3).forEach(TestCluster.Node::crashAndFence);
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void repairsFileHeaderThatBecameCorruptAfterTheStart() throws IOException {
    var simulation = new Simulation(1);
    Machine machine = simulation.addMachine("replica");
    var store = new SegmentStore(machine.getDisk("log"), /* memory= */ null);
    var id = new SegmentId(cluster.getLog(writer).writer(), 1);
    var header = new SegmentFormat.FileHeader(id, 7, /* isCopy= */ false);
    SegmentStore.SegmentFile file = store.createFile(header);
    var segment =
        new StoredSegment(machine.getLoop(), store, new ReadQueue(machine.getLoop()), file);
    store.openForReading(file).write(ByteBuffer.allocate(Long.BYTES), 0);

    simulation.await(segment.findExtent());

    assertThat(store.loadFiles())
        .extracting(SegmentStore.SegmentFile::header)
        .containsExactly(header);
  }

  @Test
  void sealWaitsIfAnAcknowledgedEntryIsCorruptInEveryCopy() throws IOException {
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    for (int node = 0; node < 3; node++) {
      corruptEntries(node, 50);
    }
    cluster.nodes.forEach(TestCluster.Node::start);

    cluster.runForMs(20_000);

    assertThat(cluster.getLog(writer).isSealed()).isFalse();
    assertThat(cluster.describeWaits()).anyMatch(reason -> reason.contains("corrupt"));
  }

  @Test
  void repairVerifiesCopiesThatBecameCorruptAfterTheirScan() throws IOException {
    cluster.getNode(0).crashAndFence();
    cluster.waitUntilSealed(writer);
    cluster.getNode(0).start();
    cluster.runForMs(20_000);
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    cluster.getNode(1).start();
    cluster.assertAcknowledgedEntriesAreReadable(writer); // Node 1 scans its file.
    corruptEntries(1, 50);

    cluster.getNode(0).start();
    cluster.getNode(2).start();
    cluster.runForMs(25_000);

    assertOnlyNodeHasAllEntries(1);
  }

  @Test
  void scrubRepairsARunningReplicaThatNobodyReads() throws IOException {
    cluster.getNode(0).crashAndFence();
    cluster.waitUntilSealed(writer);
    corruptEntries(1, 0, 50);

    cluster.runForMs(70_000);

    assertThat(cluster.describeWaits()).isEmpty();
    assertOnlyNodeHasAllEntries(1);
  }

  @Test
  void scrubReplacesADeletedFile() throws IOException {
    cluster.getNode(0).crashAndFence();
    cluster.waitUntilSealed(writer);
    for (String name : cluster.getNode(1).getDisk().listFiles()) {
      cluster.getNode(1).getDisk().delete(name);
    }
    cluster.getNode(1).getDisk().syncDirectory();

    cluster.runForMs(80_000);

    assertThat(cluster.describeWaits()).isEmpty();
    assertOnlyNodeHasAllEntries(1);
  }

  @Test
  void scrubReportsAnEntryThatIsCorruptInEveryCopy() throws IOException {
    cluster.getNode(0).crashAndFence();
    cluster.waitUntilSealed(writer);
    corruptEntries(1, 50);
    corruptEntries(2, 50);

    cluster.runForMs(70_000);

    assertThat(cluster.describeWaits()).anyMatch(reason -> reason.contains("entry 50"));
  }

  @Test
  void tornEntryBeforeAnIntactOneEndsTheLog() throws IOException {
    long tornIndex = writer.log.getNextIndex();
    writer.appendEntry(100);
    writer.appendEntry(100);
    cluster.waitUntilDurable(writer, TestCluster.TIMEOUT);
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    for (int node = 0; node < 3; node++) {
      corruptEntries(node, tornIndex);
    }
    cluster.nodes.forEach(TestCluster.Node::start);

    cluster.waitUntilSealed(writer);

    assertThat(cluster.getLog(writer).endIndex()).isEqualTo(tornIndex);
  }

  @Test
  void mutatedFileGivesOnlyIntactEntries() throws IOException {
    var disk = cluster.simulation.addMachine("fuzzed").getDisk("log");
    var store = new SegmentStore(disk, /* memory= */ null);
    var segment =
        store.createFile(
            new SegmentFormat.FileHeader(new SegmentId(writer.incarnation, 0), 7, false));
    List<Entry> entries =
        IntStream.range(0, 5)
            .mapToObj(
                index ->
                    Entry.of(
                        Collections.nCopies(
                            index * 40,
                            new LogPart(index, Bytes.encodeUtf8("x".repeat(index * 6))))))
            .toList();
    byte[] original =
        new byte[(int) store.writeEntries(segment, SegmentFormat.FILE_HEADER_BYTES, 0, 0, entries)];
    segment.content().read(ByteBuffer.wrap(original), 0);
    var fuzzer = new Fuzzer();
    int inputCount = Fuzzer.scaleCount(2000);
    int readCount = 0;

    for (int count = 0; count < inputCount; count++) {
      disk.delete(segment.name());
      disk.open(segment.name()).write(ByteBuffer.wrap(fuzzer.mutate(original)), 0);
      for (SegmentStore.SegmentFile file : store.loadFiles()) {
        assertThat(file.header()).isEqualTo(segment.header());
        readCount +=
            countReadableEntries(
                new SegmentIndex(store.openForReading(file), file.header().salt()), entries);
      }
    }
    assertThat(readCount).isBetween(inputCount, inputCount * entries.size() - 1);
  }

  private void assertOnlyNodeHasAllEntries(int node) {
    cluster.nodes.forEach(TestCluster.Node::crashAndFence);
    cluster.getNode(node).start();
    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  private static int countReadableEntries(SegmentIndex index, List<Entry> expected)
      throws IOException {
    SegmentIndex.Scan scan = index.scan();
    int readCount = 0;
    for (int entryIndex = 0; entryIndex < expected.size(); entryIndex++) {
      try {
        assertThat(
                index.read(
                    new Segment.Extent(entryIndex, entryIndex + 1), null, scan.endPosition()))
            .containsExactly(expected.get(entryIndex));
        readCount++;
      } catch (IOException _) {
        assertThat(scan.intactExtent().contains(entryIndex)).isFalse();
      }
    }
    return readCount;
  }

  /** Inverts a byte in the header of each of the entries. */
  private void corruptEntries(int node, long... indexes) throws IOException {
    var store = new SegmentStore(cluster.getNode(node).getDisk(), /* memory= */ null);
    int corruptCount = 0;
    for (SegmentStore.SegmentFile segment : store.loadFiles()) {
      DiskFile file = store.openForReading(segment);
      for (long position = 0; position < file.getSize(); position += DiskFile.ALIGNMENT) {
        byte[] prefix = new byte[SegmentFormat.ENTRY_PREFIX_BYTES];
        file.read(ByteBuffer.wrap(prefix), position);
        if (SegmentFormat.decodeEntryHeaderSize(prefix, segment.header().salt()) > 0
            && Arrays.binarySearch(indexes, SegmentFormat.decodeIndex(prefix)) >= 0) {
          prefix[SALT_OFFSET] ^= -1;
          file.write(ByteBuffer.wrap(prefix), position);
          corruptCount++;
        }
      }
      file.sync();
    }
    assertThat(corruptCount).isEqualTo(indexes.length);
  }
}
