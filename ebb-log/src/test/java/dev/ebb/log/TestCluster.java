package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.log.recovery.LogMaintenance;
import dev.ebb.log.recovery.LogReader;
import dev.ebb.log.recovery.RecoveryConnections;
import dev.ebb.log.replica.LogReplica;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.SimulatedDisk;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Simulated nodes with a replica each, and a leader that seals and repairs their logs. */
public final class TestCluster {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final int TAG_COUNT = 3;

  public final Simulation simulation;
  final InMemoryMetadata metadata = new InMemoryMetadata();
  public final List<Node> nodes = new ArrayList<>();
  final Machine leader;
  private LogMaintenance maintenance;
  private RecoveryConnections readerConnections;

  public TestCluster(long seed, int workerCount) {
    simulation = new Simulation(seed);
    leader = simulation.addMachine("leader");
    restartLeader();
    for (int index = 0; index < workerCount; index++) {
      addNode(true);
    }
  }

  Node addNode(boolean isWorker) {
    return addNode(isWorker, /* isPreemptible= */ false);
  }

  Node addNode(boolean isWorker, boolean isPreemptible) {
    var node = new Node(new NodeId(nodes.size()), isWorker, isPreemptible);
    nodes.add(node);
    node.start();
    return node;
  }

  public Node getNode(int index) {
    return nodes.get(index);
  }

  void restartLeader() {
    leader.crash();
    EventLoop loop = leader.getLoop();
    readerConnections = RecoveryConnections.createBounded(loop, leader.getNetwork());
    maintenance =
        new LogMaintenance(
            loop, leader.getNetwork(), metadata.createClient(loop), metadata.directory::getLogs);
    loop.schedulePeriodically(Duration.ofMillis(500), maintenance::reconcile);
  }

  public List<String> describeWaits() {
    return maintenance.describeWaits();
  }

  public void runForMs(long durationMs) {
    simulation.runFor(Duration.ofMillis(durationMs));
  }

  public LogMetadata getLog(TestWriter writer) {
    return metadata.directory.getLog(writer.incarnation).orElseThrow();
  }

  public void waitUntilSealed(TestWriter writer) {
    simulation.runUntil(() -> getLog(writer).isSealed(), TIMEOUT);
  }

  public void waitUntilDurable(TestWriter writer, Duration timeout) {
    long endIndex = writer.log.getNextIndex();
    simulation.runUntil(() -> writer.acknowledgedEndIndex >= endIndex, timeout);
  }

  LogReader createReader(LogRange range, long tag) {
    EventLoop loop = leader.getLoop();
    return new LogReader(loop, readerConnections, metadata.createClient(loop), range, tag);
  }

  List<Bytes> readAll(LogRange range, long tag) {
    var payloads = new ArrayList<Bytes>();
    try (LogReader reader = createReader(range, tag)) {
      List<Bytes> next;
      do {
        CompletableFuture<List<Bytes>> future = reader.readNext();
        simulation.runUntil(future::isDone, TIMEOUT);
        next = future.join();
        payloads.addAll(next);
      } while (!next.isEmpty());
    }
    return payloads;
  }

  /**
   * Waits for the seal, and checks that the log has exactly a prefix with all that was
   * acknowledged.
   */
  public void assertAcknowledgedEntriesAreReadable(TestWriter writer) {
    waitUntilSealed(writer);
    LogMetadata log = getLog(writer);
    assertThat(log.endIndex()).isBetween(writer.acknowledgedEndIndex, writer.log.getNextIndex());
    for (int tag = 0; tag < TAG_COUNT; tag++) {
      assertThat(readAll(new LogRange(writer.incarnation, 0, LogRange.OPEN), tag))
          .isEqualTo(writer.listPayloads(log.startIndex(), log.endIndex(), tag));
    }
  }

  private void announceMembers() {
    leader.getLoop().execute(maintenance::reconcile);
    for (Node node : nodes) {
      if (node.isRunning && node.writer != null) {
        node.machine.getLoop().execute(node.writer.log::onMembersChanged);
      }
    }
  }

  /** One node across its restarts. */
  public final class Node {
    final NodeId id;
    public final Machine machine;
    private final boolean isWorker;
    private final boolean isPreemptible;
    private LogReplica replica;
    Incarnation incarnation;
    TestWriter writer;
    boolean isRunning;

    private Node(NodeId id, boolean isWorker, boolean isPreemptible) {
      this.isPreemptible = isPreemptible;
      this.id = id;
      this.isWorker = isWorker;
      machine = simulation.addMachine("host-" + id.value());
    }

    public SimulatedDisk getDisk() {
      return machine.getDisk("log");
    }

    public void start() {
      incarnation = new Incarnation(id, simulation.getRandom().nextLong());
      replica =
          new LogReplica(
              machine.createLoop(),
              machine.getNetwork(),
              getDisk(),
              machine.getDisk("memory"),
              incarnation);
      joinCluster();
    }

    /** Joins as a new incarnation, without a restart of the process. */
    void rejoin() {
      incarnation = new Incarnation(id, simulation.getRandom().nextLong());
      replica.stopServing();
      replica.serveIncarnation(incarnation);
      joinCluster();
    }

    private void joinCluster() {
      metadata.join(incarnation, machine.getNetwork().getAddress(), isWorker, isPreemptible);
      replica.startCollection(machine.getLoop(), metadata.createClient(machine.getLoop()));
      isRunning = true;
      announceMembers();
    }

    /** Starts a writer that appends every 20 ms. */
    public TestWriter startWriter() {
      EventLoop loop = machine.getLoop();
      writer = new TestWriter(loop, machine.getNetwork(), metadata.createClient(loop), incarnation);
      return writer;
    }

    /** Crashes the node, without the coordinators noticing. */
    void crash() {
      machine.crash();
      isRunning = false;
      writer = null;
    }

    public void crashAndFence() {
      crash();
      setStatus(Member.Status.FENCED);
    }

    void setStatus(Member.Status status) {
      metadata.setStatus(id, status);
      announceMembers();
    }

    Map<String, byte[]> copyFiles() throws IOException {
      var files = new TreeMap<String, byte[]>();
      for (String name : getDisk().listFiles()) {
        try (DiskFile file = getDisk().open(name)) {
          var content = new byte[(int) file.getSize()];
          file.read(ByteBuffer.wrap(content), 0);
          files.put(name, content);
        }
      }
      return files;
    }

    void replaceFiles(Map<String, byte[]> files) throws IOException {
      machine.wipeDisks();
      for (var entry : files.entrySet()) {
        try (DiskFile file = getDisk().open(entry.getKey())) {
          file.write(ByteBuffer.wrap(entry.getValue()), 0);
          file.sync();
        }
      }
      getDisk().syncDirectory();
    }
  }
}
