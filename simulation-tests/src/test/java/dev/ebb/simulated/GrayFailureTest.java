package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.TableWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays are in virtual time, from an event's creation to its output. */
class GrayFailureTest {
  private static final Duration MAX_DELAY = Duration.ofSeconds(5);
  private static final Duration FOREVER = Faults.UNTIL_REPAIRED;

  private final Simulation simulation = new Simulation(1);
  private final PaddedWorkload workload = new PaddedWorkload();
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private Faults faults;

  private enum ClientFault {
    LOST_PACKETS,
    RESET,
    HUNG_PROXY
  }

  private enum LinkFault {
    BOTH_WAYS,
    OUTBOUND,
    INBOUND,
    LARGE_OUTBOUND,
    LARGE_INBOUND
  }

  @ParameterizedTest
  @EnumSource
  void evictsOneEndOfABrokenLinkUntilItsRepair(LinkFault fault) {
    startCluster(6);
    injectFault(fault, getNode(5), List.of(getNode(4)));

    verifyDelay();

    assertThat(listFencedNodes()).containsExactly(getNode(5));
    assertThat(listWaits())
        .contains(
            "node-5 is quarantined: it is cut off from [node-4]",
            "node-5 cannot reach node-4, and waits to join");
    verifyRepair();
  }

  @Test
  void evictsTheEndOfABrokenLinkThatHasFailedBefore() {
    startCluster(6);
    faults.pauseNode(getNode(4), MAX_DELAY);
    simulation.runFor(Duration.ofSeconds(20));

    faults.partitionNode(getNode(4), List.of(getNode(5)), FOREVER);
    simulation.runFor(MAX_DELAY);

    assertThat(listFencedNodes()).containsExactly(getNode(4));
  }

  @ParameterizedTest
  @EnumSource(names = {"LARGE_OUTBOUND", "LARGE_INBOUND"})
  void evictsAWorkerThatLosesAllLargePackets(LinkFault fault) {
    startCluster(6);
    injectFault(fault, getNode(4), cluster.listNodes(_ -> true));

    verifyDelay();

    assertThat(listFencedNodes()).containsExactly(getNode(4));
    verifyRepair();
  }

  @ParameterizedTest
  @EnumSource
  void leaderThatIsCutOffFromWorkersHandsOver(LinkFault fault) {
    startCluster(6);
    SimulatedNode leader = cluster.getLeader();
    List<Member> workers = listMembers().subList(3, 6);
    injectFault(fault, leader, cluster.listNodes(node -> !node.isCoordinator()));

    verifyDelay();

    assertThat(cluster.getLeader()).isNotEqualTo(leader);
    assertThat(listMembers()).containsAll(workers);
    verifyRepair();
  }

  /** Relays take the handoffs around this link, so only the table's flushes use it. */
  @Test
  void detectsABrokenLinkByTheFlushesOfATable() {
    var tables = new TableWorkload(/* isChainingEnabled= */ true);
    var config =
        new ClusterConfig(1, false, 4, 8, true, 1 << 20, 4, 1, /* relayThresholdScale= */ 0);
    cluster = new SimulatedCluster(simulation, config, tables.createPipeline());
    client = new SimulatedClient(cluster, tables);
    simulation.runFor(Duration.ofSeconds(2));

    new Faults(cluster).partitionNode(getNode(2), List.of(getNode(5)), FOREVER);
    simulation.runFor(MAX_DELAY);

    assertThat(listFencedNodes()).containsExactly(getNode(5));
    verifyOutputs();
  }

  @Test
  void leadershipSettlesIfEveryCoordinatorIsCutOffFromSomeWorker() {
    startCluster(6);
    for (int id = 1; id <= 3; id++) {
      faults.partitionNode(getNode(id), List.of(getNode(id + 3)), FOREVER);
    }

    simulation.runFor(Duration.ofSeconds(12));

    assertThat(listFencedNodes()).isNotEmpty();
    verifyRepair();
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 4000})
  void quarantinesAWorkerForAsLongAsItFlaps(int pauseMs) {
    startCluster(6);
    faults.flapNode(getNode(4), Duration.ofMillis(pauseMs), FOREVER);

    verifyDelay();

    assertThat(cluster.tryWaitUntil(() -> listFencedNodes().isEmpty(), Duration.ofSeconds(45)))
        .isFalse();
    assertThat(listWaits()).contains("node-4 is quarantined: it repeatedly stops responding");
    verifyRepair();
  }

  @Test
  void restartEndsAQuarantineAlthoughTheProcessIdRepeats() {
    startCluster(6);
    faults.flapNode(getNode(4), Duration.ofMillis(1500), FOREVER);
    cluster.waitUntil("it is fenced", () -> !listFencedNodes().isEmpty());
    faults.repairAll();

    getNode(4).stop(Machine::kill);
    getNode(4).start();

    assertThat(cluster.tryWaitUntil(() -> listFencedNodes().isEmpty(), MAX_DELAY)).isTrue();
  }

  @Test
  void liftsAQuarantineWhenTheClusterNeedsTheWorker() {
    startCluster(new ClusterConfig(1, true, 3, 6, true, 1 << 20));
    faults.flapNode(getNode(3), Duration.ofMillis(1500), FOREVER);
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(listFencedNodes()).containsExactly(getNode(3));

    getNode(2).stop(Machine::kill);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listFencedNodes()).containsExactly(getNode(2));
    verifyOutputs();
  }

  @Test
  void quarantinesAtMostAThirdOfTheWorkers() {
    startCluster(6);
    for (int id = 4; id <= 6; id++) {
      faults.flapNode(getNode(id), Duration.ofMillis(1500), FOREVER);
      simulation.runFor(Duration.ofSeconds(10));
    }

    assertThat(listFencedNodes()).containsExactly(getNode(4), getNode(5));
  }

  @ParameterizedTest
  @EnumSource
  void forwardsRequestsToAWorkerThatNoClientReaches(ClientFault fault) {
    startCluster(6);

    verifyDetour(fault, getNode(4));
  }

  @ParameterizedTest
  @EnumSource
  void forwardsRequestsWhileAnotherWorkerDelaysItsProducers(ClientFault fault) {
    startCluster(6);
    delayProducers(getNode(5));

    injectFault(fault, getNode(4));
    startLookups(getNode(6), getNode(4));
    simulation.runFor(MAX_DELAY);

    assertThat(cluster.findStatus().orElseThrow().throttledBatches()).isPositive();
    assertThat(listWaits())
        .contains(describeDetour(getNode(4)))
        .doesNotContain(describeDetour(getNode(5)));
    assertThat(listFencedNodes()).doesNotContain(getNode(4));
  }

  @ParameterizedTest(name = "{0}, it has the input: {1}")
  @CsvSource({"RESET, true", "RESET, false", "HUNG_PROXY, true", "HUNG_PROXY, false"})
  void forwardsRequestsToAWorkerWithAllOrNoneOfTheInput(ClientFault fault, boolean hasInput) {
    SimulatedNode node = startClusterWithOneShard(hasInput);

    injectFault(fault, node);
    verifyTolerance(() -> {});

    assertThat(listWaits()).contains(describeDetour(node));
    verifyOutputs();
  }

  @Test
  void forwardsRequestsToSeveralWorkersThatNoClientReaches() {
    startCluster(6);

    verifyTolerance(() -> List.of(getNode(4), getNode(5)).forEach(SimulatedNode::stallClients));

    assertThat(listWaits()).contains(describeDetour(getNode(4)), describeDetour(getNode(5)));
    verifyOutputs();
  }

  @Test
  void startsALongerDetourIfClientsStillCannotReachTheWorker() {
    startCluster(6);
    faults.blockClients(getNode(4), FOREVER);
    simulation.runFor(Duration.ofSeconds(40));

    for (int second = 0; second < 45; second += 5) {
      assertThat(listWaits()).contains(describeDetour(getNode(4)));
      simulation.runFor(Duration.ofSeconds(5));
    }
    verifyOutputs();
  }

  @Test
  void endsADetourWhenAClientReachesTheWorker() {
    startCluster(6);
    faults.blockClients(getNode(4), MAX_DELAY.multipliedBy(2));
    simulation.runFor(MAX_DELAY);
    assertThat(listWaits()).contains(describeDetour(getNode(4)));

    // The client rereads records at every worker.
    simulation.runFor(MAX_DELAY.plusSeconds(1));

    assertThat(listWaits()).doesNotContain(describeDetour(getNode(4)));
    verifyOutputs();
  }

  @Test
  void continuesADetourUnderANewLeader() {
    startCluster(6);
    verifyDetour(ClientFault.RESET, getNode(4));

    cluster.getLeader().stop(Machine::kill);
    simulation.runFor(MAX_DELAY);

    assertThat(listWaits()).contains(describeDetour(getNode(4)));
  }

  @Test
  void startsNoDetourForAWorkerThatClientsReach() {
    startCluster(6);

    verifyTolerance(() -> startLookups(getNode(6), getNode(4)));

    assertThat(listWaits()).doesNotContain(describeDetour(getNode(4)));
  }

  @Test
  void toleratesASingleStallOfTwoSeconds() {
    startCluster(6);
    verifyTolerance(() -> faults.pauseNode(getNode(4), Duration.ofSeconds(2)));
    verifyTolerance(
        () -> faults.partitionNode(getNode(5), List.of(getNode(6)), Duration.ofSeconds(2)));
    verifyTolerance(() -> faults.blockClients(getNode(5), Duration.ofSeconds(2)));
  }

  @Test
  void toleratesASlowLink() {
    startCluster(6);
    List<SimulatedNode> ends = List.of(getNode(4), getNode(5));

    verifyTolerance(() -> faults.delayLinks(ends, ends, Duration.ofMillis(900), FOREVER));
  }

  @Test
  void toleratesAWorkerWhoseLoopIsSaturated() {
    startCluster(6);
    Machine machine = getNode(4).getMachine();

    verifyTolerance(
        () ->
            machine
                .getLoop()
                .schedulePeriodically(
                    Duration.ofMillis(20), () -> machine.blockLoop(Duration.ofMillis(1600))));
  }

  /** Every machine and loop stalls, every disk is slow, and some clients time out. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void fencesNobodyInASaturatedAndNoisyCluster(long seed) {
    startCluster(6);
    var random = new Random(seed);
    List<Member> members = listMembers();

    getNode(4 + random.nextInt(3)).stallClients();
    for (SimulatedNode node : cluster.listNodes(_ -> true)) {
      faults.delayIo(node, Duration.ofMillis(random.nextInt(1, 100)), FOREVER);
      scheduleStall(node, random);
    }
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(listMembers()).isEqualTo(members);
  }

  @Test
  void keepsAWorkerWhoseLoopComputesOutsideItsTasks() {
    startCluster(6);
    Machine machine = getNode(4).getMachine();

    verifyTolerance(() -> machine.getLoop().execute(() -> machine.blockLoop(MAX_DELAY)));
  }

  @Test
  void evictsAWorkerWhoseNetworkDelaysPackets() {
    startCluster(6);
    List<SimulatedNode> others = cluster.listNodes(node -> !node.equals(getNode(4)));

    faults.delayLinks(List.of(getNode(4)), others, Duration.ofMillis(600), FOREVER);
    simulation.runFor(Duration.ofSeconds(7));

    assertThat(listWaits()).anyMatch(wait -> wait.startsWith("node-4 is quarantined: its commits"));
    verifyRepair();
  }

  /** Adds a client with a timeout of 1 s. The others' random timeouts reach 4 s. */
  private void startLookups(SimulatedNode gateway, SimulatedNode leader) {
    cluster
        .getLoop()
        .schedulePeriodically(
            Duration.ofSeconds(1),
            () ->
                gateway.call(
                    service ->
                        service
                            .getClientObserver()
                            .onReferral(
                                new Referral(
                                    leader.getId(),
                                    Referral.Kind.TOPIC,
                                    service.getTopics().getFirst().name()))));
  }

  private void injectFault(ClientFault fault, SimulatedNode node) {
    switch (fault) {
      case LOST_PACKETS -> faults.blockClients(node, FOREVER);
      case RESET -> node.disconnectClients();
      case HUNG_PROXY -> node.stallClients();
    }
  }

  /** Nobody is fenced, and all outputs arrive although the fault lasts. */
  private void verifyDetour(ClientFault fault, SimulatedNode node) {
    List<Member> members = listMembers();
    injectFault(fault, node);

    simulation.runFor(MAX_DELAY);

    assertThat(listWaits()).contains(describeDetour(node));
    verifyOutputs();
    assertThat(listMembers()).isEqualTo(members);
  }

  private static String describeDetour(SimulatedNode node) {
    return "no client reaches " + node.getId() + ", so other workers forward their requests";
  }

  private void delayProducers(SimulatedNode node) {
    Machine machine = node.getMachine();
    // Only an answer after 250 ms counts as delayed, which shorter stalls cause only now and then.
    machine
        .getLoop()
        .schedulePeriodically(
            Duration.ofMillis(20), () -> machine.blockLoop(Duration.ofMillis(300)));
    simulation.runFor(Duration.ofSeconds(3));
  }

  /** Returns the owner of the only input partition, or that of the only results. */
  private SimulatedNode startClusterWithOneShard(boolean hasInput) {
    startCluster(new ClusterConfig(1, false, 3, 1, /* isChainingEnabled= */ false, 1 << 20));
    List<Integer> chains =
        requireNonNull(cluster.readMetadata().getDeployment()).layout().stages().stream()
            .filter(stage -> stage.kind().isTopic())
            .map(stage -> stage.chain())
            .toList();
    List<NodeId> owners =
        cluster.readMetadata().getOwnerships().listRoutes().stream()
            .filter(route -> chains.contains(route.task().chain()))
            .sorted(Comparator.comparingInt(route -> route.task().chain()))
            .map(route -> route.owner().node())
            .toList();
    assertThat(owners).hasSize(2).doesNotHaveDuplicates();
    return cluster.getNode(owners.get(hasInput ? 0 : 1));
  }

  private void scheduleStall(SimulatedNode node, Random random) {
    Machine machine = node.getMachine();
    Runnable stall =
        () -> {
          if (node.isCoordinator() || random.nextBoolean()) {
            faults.pauseNode(node, Duration.ofMillis(random.nextInt(100, 600)));
          } else {
            Duration busyTime = Duration.ofMillis(random.nextInt(100, 4000));
            machine.getLoop().execute(() -> machine.blockLoop(busyTime));
          }
          scheduleStall(node, random);
        };
    cluster.getLoop().schedule(Duration.ofMillis(random.nextInt(700, 5000)), stall);
  }

  private void startCluster(int workerCount) {
    startCluster(new ClusterConfig(3, true, workerCount, 12, true, 1 << 20, workerCount, 1, 1));
  }

  private void startCluster(ClusterConfig config) {
    cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    faults = new Faults(cluster);
    simulation.runFor(Duration.ofSeconds(18));
    client = new SimulatedClient(cluster, workload);
    cluster.getLoop().schedulePeriodically(Duration.ofMillis(50), workload::recordNewEvents);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void injectFault(LinkFault fault, SimulatedNode node, List<SimulatedNode> peers) {
    switch (fault) {
      case BOTH_WAYS -> faults.partitionNode(node, peers, FOREVER);
      case OUTBOUND -> faults.blockLinks(List.of(node), peers, FOREVER);
      case INBOUND -> faults.blockLinks(peers, List.of(node), FOREVER);
      case LARGE_OUTBOUND -> faults.blockLargePackets(List.of(node), peers, FOREVER);
      case LARGE_INBOUND -> faults.blockLargePackets(peers, List.of(node), FOREVER);
    }
  }

  private void verifyDelay() {
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(workload.getMaxDelay()).isBetween(Duration.ofSeconds(1), MAX_DELAY);
  }

  private void verifyTolerance(Runnable fault) {
    List<Member> members = listMembers();
    SimulatedNode leader = cluster.getLeader();
    fault.run();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(listMembers()).isEqualTo(members);
    assertThat(cluster.getLeader()).isEqualTo(leader);
  }

  private void verifyRepair() {
    faults.repairAll();
    verifyOutputs();
    cluster.waitUntil("all nodes join again", () -> listFencedNodes().isEmpty());
  }

  private void verifyOutputs() {
    client.setActiveKeyCount(0);
    cluster.waitUntil("all outputs arrive", client::isComplete);
  }

  private SimulatedNode getNode(int id) {
    return cluster.getNode(new NodeId(id));
  }

  private List<Member> listMembers() {
    return List.copyOf(cluster.readMetadata().getMembership().getMembers());
  }

  private List<SimulatedNode> listFencedNodes() {
    return listMembers().stream()
        .filter(member -> member.status() == Member.Status.FENCED)
        .map(member -> cluster.getNode(member.getNodeId()))
        .toList();
  }

  private List<String> listWaits() {
    return cluster.findStatus().orElseThrow().waits();
  }

  /** Sends copies of each event, which exceed a packet, between all workers. */
  private final class PaddedWorkload implements Workload {
    private record Copy(int id, Bytes padding) {}

    private final HashChainWorkload checked = new HashChainWorkload();
    private final int[] recordedCounts = new int[Event.KEY_COUNT];
    private final Map<Integer, Duration> startTimes = new HashMap<>();
    private final Map<Integer, Duration> outputTimes = new HashMap<>();
    private final Map<Integer, Duration> arrivalTimes = new HashMap<>();

    @Override
    public void defineStages(Stream<Event> events) {
      checked.defineStages(events);
      Codec<Copy> codec = Codecs.ofRecord(Copy.class);
      events
          .map("pad", this::createCopy, codec)
          .keyBy(Copy::id, KeyType.INT)
          .map("spread", copy -> copy, codec)
          .keyBy(copy -> "id-" + copy.id, KeyType.STRING)
          .map("arrive", this::recordArrival, Codecs.INT);
    }

    @Override
    public void verifyOutput(String topic, Message message) {
      checked.verifyOutput(topic, message);
      Event event = Event.fromMessage(message);
      outputTimes.put(computeId(event.key(), event.sequence()), simulation.getElapsedTime());
    }

    @Override
    public boolean isComplete(int[] sentCounts) {
      return checked.isComplete(sentCounts);
    }

    void recordNewEvents() {
      int[] sentCounts = client.countSentEvents();
      for (int key = 0; key < sentCounts.length; key++) {
        while (recordedCounts[key] < sentCounts[key]) {
          startTimes.put(computeId(key, recordedCounts[key]++), simulation.getElapsedTime());
        }
      }
    }

    Duration getMaxDelay() {
      Duration now = simulation.getElapsedTime();
      var delays = new ArrayList<Duration>();
      for (var endTimes : List.of(outputTimes, arrivalTimes)) {
        startTimes.forEach((id, start) -> delays.add(endTimes.getOrDefault(id, now).minus(start)));
      }
      return Collections.max(delays);
    }

    private static int computeId(int key, int sequence) {
      return sequence * Event.KEY_COUNT + key;
    }

    private Copy createCopy(Event event) {
      int id = computeId(event.key(), event.sequence());
      var padding = new byte[2000];
      new Random(id).nextBytes(padding);
      return new Copy(id, Bytes.wrap(padding));
    }

    private int recordArrival(Copy copy) {
      arrivalTimes.putIfAbsent(copy.id, simulation.getElapsedTime());
      return copy.id;
    }
  }
}
