package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.log.recovery.LogReader;
import dev.ebb.log.recovery.PrefetchBudget;
import dev.ebb.log.recovery.PrefetchingReader;
import dev.ebb.log.recovery.RecoveryConnections;
import dev.ebb.simulation.ReachableHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogReaderTest {
  private final TestCluster cluster = new TestCluster(1, 4);
  private final TestWriter writer = cluster.getNode(0).startWriter();

  @Test
  void readsClosedRangeFromOpenSegmentOfLiveWriter() {
    cluster.runForMs(7000);
    long endIndex = writer.acknowledgedEndIndex;
    cluster.getNode(1).machine.pause();

    assertThat(cluster.readAll(new LogRange(writer.incarnation, 17, endIndex), 1))
        .isEqualTo(writer.listPayloads(17, endIndex, 1));
    assertThat(cluster.readAll(new LogRange(writer.incarnation, 17, endIndex), 99)).isEmpty();
  }

  @Test
  void readsEntriesOfSeveralMegabytes() {
    for (int count = 0; count < 12; count++) {
      writer.appendEntry(2 << 20);
    }
    cluster.waitUntilDurable(writer, TestCluster.TIMEOUT);
    cluster.getNode(0).crashAndFence();

    cluster.assertAcknowledgedEntriesAreReadable(writer);
  }

  @Test
  void prefetchingReadersShareABudgetAndEachProgressesWithoutIt() {
    int maxPartBytes = 1 << 20;
    writer.stopAppending();
    for (int count = 0; count < 60; count++) {
      writer.appendEntry(maxPartBytes);
      cluster.waitUntilDurable(writer, TestCluster.TIMEOUT);
    }
    var range = new LogRange(writer.incarnation, 0, writer.acknowledgedEndIndex);
    var budget = new PrefetchBudget(maxPartBytes);
    var readers = new ArrayList<PrefetchingReader>();
    for (int tag = 0; tag < TestCluster.TAG_COUNT; tag++) {
      readers.add(
          new PrefetchingReader(
              cluster.leader.getLoop(), budget, List.of(cluster.createReader(range, tag))));
    }

    for (int tag = 0; tag < TestCluster.TAG_COUNT; tag++) {
      cluster.runForMs(3000);
      var payloads = new ArrayList<Bytes>();
      CompletableFuture<List<Bytes>> next = readers.get(tag).readNext();
      for (; next.isDone() && !next.join().isEmpty(); next = readers.get(tag).readNext()) {
        payloads.addAll(next.join());
      }
      // The budget and one read, whose last entry has up to four parts.
      assertThat(payloads.stream().mapToLong(Bytes::length).sum()).isLessThan(6L * maxPartBytes);
      for (; !cluster.simulation.await(next).isEmpty(); next = readers.get(tag).readNext()) {
        payloads.addAll(next.join());
      }
      assertThat(payloads).isEqualTo(writer.listPayloads(0, range.endIndex(), tag));
    }
  }

  @Test
  void readersThatStartTogetherPrefetchWithinTheBudget() {
    cluster.runForMs(2000);
    var range = new LogRange(writer.incarnation, 0, writer.acknowledgedEndIndex);
    var budget = new PrefetchBudget(2 << 20);
    List<PrefetchingReader> readers =
        IntStream.range(0, 100)
            .mapToObj(
                _ ->
                    new PrefetchingReader(
                        cluster.leader.getLoop(), budget, List.of(cluster.createReader(range, 1))))
            .toList();
    cluster.runForMs(3000);

    List<CompletableFuture<List<Bytes>>> reads =
        readers.stream().map(PrefetchingReader::readNext).toList();

    assertThat(reads).filteredOn(CompletableFuture::isDone).hasSizeBetween(1, 4);
    reads.forEach(read -> assertThat(cluster.simulation.await(read)).isNotEmpty());
  }

  @Test
  void readerDoesNotRetainWhatItHasReturned() {
    cluster.runForMs(2000);
    var range = new LogRange(writer.incarnation, 0, writer.acknowledgedEndIndex);
    LogReader reader = cluster.createReader(range, 1);
    long initialBytes = new ReachableHeap(reader).getTotalBytes();

    List<Bytes> payloads = cluster.simulation.await(reader.readNext());

    assertThat(new ReachableHeap(reader).getTotalBytes() - initialBytes)
        .isLessThan(payloads.stream().mapToLong(Bytes::length).sum());
  }

  @Test
  void readWaitsWhileItsPoolIsPaused() {
    cluster.runForMs(2000);
    var range = new LogRange(writer.incarnation, 0, writer.acknowledgedEndIndex);
    EventLoop loop = cluster.leader.getLoop();
    var connections = RecoveryConnections.createBounded(loop, cluster.leader.getNetwork());
    Supplier<CompletableFuture<List<Bytes>>> startRead =
        () ->
            new LogReader(loop, connections, cluster.metadata.createClient(loop), range, 1)
                .readNext();
    cluster.simulation.await(startRead.get()); // Its connection is closed during the pause.

    connections.setPaused(true);
    CompletableFuture<List<Bytes>> read = startRead.get();
    cluster.runForMs(5000);
    assertThat(read).isNotDone();

    connections.setPaused(false);
    assertThat(cluster.simulation.await(read)).isNotEmpty();
  }

  @Test
  void manyReadersShareFewConnections() {
    cluster.runForMs(2000);
    var range = new LogRange(writer.incarnation, 0, writer.acknowledgedEndIndex);
    EventLoop loop = cluster.leader.getLoop();
    var network = new CountingNetwork(cluster.leader.getNetwork());
    var connections = RecoveryConnections.createBounded(loop, network);

    List<CompletableFuture<List<Bytes>>> reads =
        IntStream.range(0, 600)
            .mapToObj(
                _ ->
                    new LogReader(loop, connections, cluster.metadata.createClient(loop), range, 0)
                        .readNext())
            .toList();

    for (CompletableFuture<List<Bytes>> read : reads) {
      assertThat(cluster.simulation.await(read))
          .isEqualTo(writer.listPayloads(0, range.endIndex(), 0));
    }
    assertThat(network.connectionCount).isBetween(1, 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void queuedReadersLeaveASilentReplicaAfterOneTimeout(int pausedIndex) {
    cluster.runForMs(2000);
    var range = new LogRange(writer.incarnation, 0, writer.acknowledgedEndIndex);
    cluster.getNode(pausedIndex).machine.pause();

    List<CompletableFuture<List<Bytes>>> reads =
        IntStream.range(0, 100).mapToObj(_ -> cluster.createReader(range, 0).readNext()).toList();
    cluster.runForMs(2000);

    assertThat(reads)
        .allSatisfy(
            read ->
                assertThat(read).isCompletedWithValue(writer.listPayloads(0, range.endIndex(), 0)));
  }

  @Test
  void openRangeWaitsForTheSeal() {
    LogReader reader = cluster.createReader(new LogRange(writer.incarnation, 0, LogRange.OPEN), 0);
    CompletableFuture<List<Bytes>> payloads = reader.readNext();
    cluster.runForMs(1000);
    assertThat(payloads).isNotDone();
    assertThat(reader.describeWait()).contains("not sealed");

    cluster.getNode(0).crashAndFence();
    assertThat(cluster.simulation.await(payloads))
        .isEqualTo(writer.listPayloads(0, cluster.getLog(writer).endIndex(), 0));
    assertThat(reader.describeWait()).isEmpty();
  }

  @Test
  void neverSkipsEntriesThatAreTruncatedDuringTheRead() {
    cluster.runForMs(16_000);
    LogReader reader = cluster.createReader(new LogRange(writer.incarnation, 0, 700), 0);
    cluster.simulation.await(reader.readNext());
    cluster.metadata.directory.truncate(writer.incarnation, 600);
    cluster.runForMs(3000);

    CompletableFuture<List<Bytes>> payloads = reader.readNext();
    cluster.runForMs(5000);
    assertThat(payloads).isNotDone();
    assertThat(reader.describeWait()).contains("truncated");
  }

  private static final class CountingNetwork implements Network {
    private final Network delegate;
    private int connectionCount;

    CountingNetwork(Network delegate) {
      this.delegate = delegate;
    }

    @Override
    public <M> Connection<M> connect(
        Address address, Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {
      connectionCount++;
      return delegate.connect(address, protocol, loop, receiver);
    }

    @Override
    public Address getAddress() {
      return delegate.getAddress();
    }

    @Override
    public <M> Cancellable listen(Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {
      return delegate.listen(protocol, loop, receiver);
    }

    @Override
    public Traffic getTraffic() {
      return delegate.getTraffic();
    }

    @Override
    public Map<String, Long> takeByteCounts(Address target) {
      return delegate.takeByteCounts(target);
    }
  }
}
