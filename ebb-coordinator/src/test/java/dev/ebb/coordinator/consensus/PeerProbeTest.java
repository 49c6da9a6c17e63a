package dev.ebb.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.coordinator.consensus.ProbeMessage.Answer;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The probe of member 0, in a group of five. */
class PeerProbeTest {
  private static final NodeId SELF = new NodeId(0);
  private static final long TOKEN = 7;
  private static final String CLUSTER_ID = "ours";
  private static final RaftPosition POSITION = new RaftPosition(3, 3, 20);

  private final Simulation simulation = new Simulation(1);
  private final Map<NodeId, Machine> machines = new TreeMap<>();
  private final Map<NodeId, Address> addresses = new TreeMap<>();
  private final Map<Integer, Long> tokensByPeer = new TreeMap<>();
  private WitnessFile.Content witnessContent = WitnessFile.Content.EMPTY;
  private final List<RaftPosition> floors = new ArrayList<>();

  @Test
  void takesTheHighestTermAndTheMostCurrentLogOfAllMembers() {
    PeerProbe probe = startProbe(CLUSTER_ID);
    startPeer(1, CLUSTER_ID, new RaftPosition(7, 2, 90), false, false);
    startPeer(2, CLUSTER_ID, POSITION, false, false);
    startPeer(3, null, RaftPosition.INITIAL, false, false);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(floors).isEmpty();
    assertThat(probe.describeWait()).endsWith("no answer from [node-4]");

    startPeer(4, CLUSTER_ID, new RaftPosition(3, 3, 19), false, false);
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(floors).containsExactly(new RaftPosition(7, 3, 20));
  }

  @Test
  void acceptsALiveQuorumOnlyAfterEarlierElectionsHaveEnded() {
    startProbe(CLUSTER_ID);
    IntStream.of(1, 2, 3).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, true, id == 1));
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(floors).isEmpty();

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(floors).containsExactly(POSITION);
  }

  @Test
  void refusesAQuorumWithoutTheLeaderOfItsHighestTerm() {
    startProbe(CLUSTER_ID);
    IntStream.of(1, 2).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, true, id == 1));
    startPeer(3, CLUSTER_ID, new RaftPosition(4, 3, 20), true, false);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(floors).isEmpty();
  }

  @Test
  void refusesAQuorumThatIncludesAnotherRestartedMember() {
    startProbe(CLUSTER_ID);
    IntStream.of(1, 2, 3).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, id != 3, id == 1));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(floors).isEmpty();
  }

  @Test
  void neverAdoptsTheLogOfAnotherCluster() {
    PeerProbe probe = startProbe(null);
    IntStream.of(1, 2, 3).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, false, false));
    startPeer(4, "theirs", new RaftPosition(9, 9, 999), false, false);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(floors).isEmpty();
    assertThat(probe.describeWait()).contains("node-4 has theirs");
  }

  @Test
  void stopsIfAQuorumBelongsToAnotherCluster() {
    startProbe("theirs");
    IntStream.of(1, 2, 3).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, true, id == 1));
    assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(5)))
        .hasStackTraceContaining("the cluster id is not ours");
  }

  @ParameterizedTest
  @CsvSource({
    "10, 7, 7, true",
    // The disk is older than the witness.
    "11, 7, 7, false",
    // The id has run elsewhere since.
    "10, 8, 7, false",
    // Only a minority knows the token.
    "10, , 7, false"
  })
  void needsOnlyAMajorityIfItsWitnessConfirmsItsDisk(
      long witnessedIndex, Long firstToken, long secondToken, boolean isConfirmed) {
    var witnessed = new RaftPosition(3, 2, witnessedIndex);
    witnessContent = new WitnessFile.Content(witnessed, Map.of(SELF, TOKEN));
    tokensByPeer.compute(1, (_, _) -> firstToken);
    tokensByPeer.put(2, secondToken);
    startProbe(CLUSTER_ID);
    IntStream.of(1, 2).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, true, false));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(floors).isEqualTo(isConfirmed ? List.of(witnessed) : List.of());
  }

  @Test
  void queriesTheMembersOfTheMostCurrentLog() {
    PeerProbe probe = startProbe(CLUSTER_ID);
    addresses.put(new NodeId(9), addresses.remove(new NodeId(4)));
    IntStream.of(1, 2, 3).forEach(id -> startPeer(id, CLUSTER_ID, POSITION, false, false));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(floors).isEmpty();
    assertThat(probe.describeWait()).endsWith("no answer from [node-9]");
  }

  private PeerProbe startProbe(String clusterId) {

    for (int id = 1; id <= 4; id++) {
      Machine machine = simulation.addMachine("node" + id);
      machines.put(new NodeId(id), machine);
      addresses.put(new NodeId(id), machine.getNetwork().getAddress());
    }
    Machine self = simulation.addMachine("node0");
    addresses.put(SELF, self.getNetwork().getAddress());
    var stored =
        new PeerProbe.Configuration(new RaftPosition(2, 2, 10), new TreeMap<>(addresses), 1);
    var witness = new LocalWitness(SELF, witnessContent, _ -> {}, simulation.getRandom());
    return new PeerProbe(
        self.getLoop(),
        self.getNetwork(),
        SELF,
        stored,
        Map::of,
        witness,
        new TestIdentity(clusterId),
        floors::add);
  }

  private void startPeer(
      int id, String clusterId, RaftPosition position, boolean isVoter, boolean isLeader) {
    Machine machine = machines.get(new NodeId(id));
    machine
        .getNetwork()
        .listen(
            ProbeMessage.PROTOCOL,
            machine.getLoop(),
            (connection, message) -> {
              if (message instanceof ProbeMessage.RegisterToken registration) {
                tokensByPeer.put(id, registration.token());
              } else {
                Map<NodeId, Long> tokens =
                    tokensByPeer.containsKey(id) ? Map.of(SELF, tokensByPeer.get(id)) : Map.of();
                connection.send(
                    new Answer(
                        new NodeId(id),
                        clusterId,
                        position,
                        addresses,
                        tokens,
                        isVoter,
                        isLeader,
                        1L));
              }
            });
  }
}
