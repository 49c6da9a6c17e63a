package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.system.NettyEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisConsensusTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 16;

  @TempDir Path directory;

  private final Map<NodeId, Address> addresses = new TreeMap<>();
  private final Map<NodeId, Peer> peers = new TreeMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @BeforeEach
  void chooseAddresses() throws IOException {
    while (addresses.size() < 3) {
      try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        var address = new Address("127.0.0.1", socket.getLocalPort());
        if (!addresses.containsValue(address)) {
          addresses.put(new NodeId(addresses.size()), address);
        }
      }
    }
  }

  @AfterEach
  void stopPeers() {
    List.copyOf(peers.keySet()).forEach(this::stopPeer);
    assertThat(failures).isEmpty();
  }

  @Test
  void survivesLeaderLossAndRestartsFromSnapshots() throws IOException {
    addresses.keySet().forEach(this::startPeer);
    commitThrough(5, 8);
    NodeId firstLeader = waitForLeader().node;
    stopPeer(firstLeader);

    // These entries fill several log segments, so the stopped peer's successors are purged.
    commitThrough(100, 100_000);
    startPeer(firstLeader);
    waitForAllPeers(100);
    assertThat(peers.get(firstLeader).restoredCount).isPositive();
    try (var files = Files.walk(directory.resolve(waitForLeader().node.toString()))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(7_000_000);
    }

    stopPeers();
    addresses.keySet().forEach(this::startPeer);
    waitForAllPeers(100);
    assertThat(peers.values()).allMatch(peer -> peer.restoredCount > 0);
    commitThrough(101, 8);
    waitForAllPeers(101);
  }

  @Test
  void reportsAPortThatIsInUse() throws IOException {
    var node = new NodeId(0);
    int port = addresses.get(node).port();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> startPeer(node))
          .hasMessageContaining("cannot start Raft at 127.0.0.1:" + port);
    }
  }

  private void startPeer(NodeId node) {
    var peer = new Peer(node);
    peers.put(node, peer);
    peer.consensus.start(peer).join();
  }

  private void stopPeer(NodeId node) {
    Peer peer = peers.remove(node);
    peer.consensus.close();
    peer.loop.close();
  }

  private Peer waitForLeader() {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> peers.values().stream().filter(peer -> peer.isLeader).findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  private void waitForAllPeers(long count) {
    await().atMost(TIMEOUT).until(() -> peers.values().stream().allMatch(p -> p.count == count));
  }

  /** Commits the numbers up to {@code count}, retrying like a coordinator after a failure. */
  private void commitThrough(long count, int entryBytes) {
    for (long number = waitForLeader().count + 1; number <= count; number++) {
      byte[] entry = ByteBuffer.allocate(entryBytes).putLong(number).array();
      byte[] result =
          await()
              .atMost(TIMEOUT)
              .pollDelay(Duration.ZERO)
              .ignoreExceptions()
              .until(() -> waitForLeader().consensus.propose(entry).get(), Objects::nonNull);
      assertThat(ByteBuffer.wrap(result).getLong()).isEqualTo(number);
    }
  }

  /** A replica that counts consecutive numbers, and stops at a gap. */
  private final class Peer implements Consensus.Replica {
    final NodeId node;
    final NettyEventLoop loop;
    final RatisConsensus consensus;
    volatile long count;
    volatile long restoredCount;
    volatile boolean isLeader;

    Peer(NodeId node) {
      this.node = node;
      this.loop = new NettyEventLoop(node.toString(), failures::add);
      Path storage = directory.resolve(node.toString());
      this.consensus =
          new RatisConsensus(
              loop, new RatisConfig(node, addresses, storage, SNAPSHOT_INTERVAL_ENTRIES));
    }

    @Override
    public byte[] apply(byte[] entry) {
      if (ByteBuffer.wrap(entry).getLong() == count + 1) {
        count++;
      }
      return createSnapshot();
    }

    @Override
    public byte[] createSnapshot() {
      return ByteBuffer.allocate(Long.BYTES).putLong(count).array();
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      restoredCount = ByteBuffer.wrap(snapshot).getLong();
      count = restoredCount;
    }

    @Override
    public void onLeadershipChanged(Consensus.Leadership leadership) {
      isLeader = leadership.isLocal();
    }
  }
}
