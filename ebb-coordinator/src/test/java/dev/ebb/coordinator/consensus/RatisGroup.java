package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.cluster.system.PortReservations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.core.ConditionFactory;

/** Three real Ratis members on loopback, which replicate a counter. */
final class RatisGroup implements AutoCloseable {
  /** The number that stands for a recovery: it may follow any lower one. */
  static final int RECOVERED_COUNT = 1000;

  private static final int SNAPSHOT_INTERVAL_ENTRIES = 16;
  private static final String HOST = "127.0.0.1";

  final Map<NodeId, Address> addresses = new TreeMap<>();
  final Map<NodeId, Peer> peers = new TreeMap<>();

  private final Path directory;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  RatisGroup(Path directory) throws IOException {
    this.directory = directory;
    while (addresses.size() < 3) {
      allocateNode();
    }
  }

  /** Adds an address to the list with which peers start. */
  NodeId allocateNode() throws IOException {
    var node = new NodeId(addresses.size());
    addresses.put(node, new Address(HOST, PortReservations.reserveFreePort()));
    return node;
  }

  Path getMemoryDirectory(NodeId node) {
    return directory.resolve(node + "-memory");
  }

  static ConditionFactory createWait() {
    return await()
        .atMost(Duration.ofSeconds(60))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10));
  }

  Path getDirectory(NodeId node) {
    return directory.resolve(node + ", with a comma");
  }

  void startPeer(NodeId node) throws IOException {
    startPeer(node, addresses);
  }

  void startPeer(NodeId node, Map<NodeId, Address> coordinators) throws IOException {
    var peer = new Peer(node, coordinators);
    peers.put(node, peer);
    peer.consensus.start(peer).join();
  }

  void startStoppedPeers() throws IOException {
    for (NodeId node : addresses.keySet()) {
      if (!peers.containsKey(node)) {
        startPeer(node);
      }
    }
  }

  void stopPeer(NodeId node) {
    Peer peer = peers.remove(node);
    peer.consensus.close();
    peer.loop.close();
  }

  void stopPeers() {
    List.copyOf(peers.keySet()).forEach(this::stopPeer);
  }

  Peer waitForLeader() {
    return createWait()
        .until(
            () -> peers.values().stream().filter(peer -> peer.isLeader).findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  List<NodeId> listFollowers() {
    NodeId leader = waitForLeader().node;
    return peers.keySet().stream().filter(node -> !node.equals(leader)).toList();
  }

  void waitForAllPeers(long count) {
    createWait().until(() -> peers.values().stream().allMatch(peer -> peer.count == count));
  }

  /** Commits the numbers up to {@code count}, retrying like a coordinator after a failure. */
  void commitThrough(long count, int entryBytes) {
    for (long number = waitForLeader().count + 1; number <= count; number++) {
      commitNumber(number, entryBytes);
    }
  }

  void commitNumber(long number, int entryBytes) {
    byte[] entry = ByteBuffer.allocate(entryBytes).putLong(number).array();
    byte[] result =
        createWait()
            .ignoreExceptions()
            .until(() -> waitForLeader().consensus.propose(entry).get(), Objects::nonNull);
    assertThat(ByteBuffer.wrap(result).getLong()).isEqualTo(number);
  }

  /** Waits until each running peer's witness file has the token of every other. */
  void waitForTokens() {
    for (NodeId node : peers.keySet()) {
      var file = new WitnessFile(createConfig(node, addresses));
      createWait().until(() -> file.loadContent().tokens().keySet().containsAll(peers.keySet()));
    }
  }

  private RatisConfig createConfig(NodeId node, Map<NodeId, Address> coordinators) {
    return new RatisConfig(
        node,
        new CoordinatorList(coordinators),
        getDirectory(node),
        getMemoryDirectory(node),
        SNAPSHOT_INTERVAL_ENTRIES);
  }

  static void copyFiles(Path source, Path target) throws IOException {
    try (var files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, target.resolve(source.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @Override
  public void close() {
    stopPeers();
    assertThat(failures).isEmpty();
  }

  /** A replica that counts consecutive numbers, and stops at a gap. */
  final class Peer implements Consensus.Replica {
    final NodeId node;
    final NettyEventLoop loop;
    final RatisConsensus consensus;
    volatile long count;
    volatile long restoredCount;
    volatile boolean isLeader;

    Peer(NodeId node, Map<NodeId, Address> coordinators) throws IOException {
      this.node = node;
      loop = new NettyEventLoop(node.toString(), failures::add);
      consensus =
          new RatisConsensus(
              loop,
              new NettyNetwork(loop, addresses.get(node), HOST, NodeCredentials.NONE),
              createConfig(node, coordinators),
              new TestIdentity("cluster"));
    }

    Optional<String> describeWait() {
      return CompletableFuture.supplyAsync(consensus::describeWait, loop).join();
    }

    @Override
    public byte[] apply(byte[] entry) {
      long number = ByteBuffer.wrap(entry).getLong();
      if (number == count + 1 || (number == RECOVERED_COUNT && number > count)) {
        count = number;
      }
      return createSnapshot();
    }

    @Override
    public long getGeneration() {
      return count == 0 ? 0 : 1 + count / RECOVERED_COUNT;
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
