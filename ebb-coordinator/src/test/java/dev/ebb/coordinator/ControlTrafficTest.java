package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import java.util.HashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlTrafficTest {
  private static final int WORKER_COUNT = 24;
  private static final int LAST_WORKER = TestCluster.COORDINATOR_COUNT + WORKER_COUNT - 1;

  private final TestCluster cluster = new TestCluster(1, WORKER_COUNT, true);
  private final String lastHost = cluster.getMachine(LAST_WORKER).getHost();

  @BeforeEach
  void startWorkers() {
    IntStream.rangeClosed(TestCluster.COORDINATOR_COUNT, LAST_WORKER).forEach(cluster::startNode);
    cluster.waitForWorkers(WORKER_COUNT);
  }

  @Test
  void logQueriesLeaveTogetherWithHeartbeats() {
    var heartbeatMillis = new HashSet<Long>();
    var queryMillis = new HashSet<Long>();
    cluster.simulation.observeMessages(
        transmission -> {
          long nowMillis = cluster.simulation.getElapsedTime().toMillis() / 10 * 10;
          if (transmission.sourceHost().equals(lastHost)) {
            switch (transmission.message()) {
              case ControlMessage.Heartbeat _ -> heartbeatMillis.add(nowMillis);
              case ControlMessage.DescribeLog _ -> queryMillis.add(nowMillis);
              default -> {}
            }
          }
        });
    cluster.runForMillis(6250);

    assertThat(queryMillis).isNotEmpty().isSubsetOf(heartbeatMillis);
  }

  @Test
  void restartedWorkerProbesOnlyASample() {
    var probedHosts = new HashSet<String>();
    cluster.stopNode(LAST_WORKER);
    cluster.runForMillis(1000);
    cluster.simulation.observeMessages(
        transmission -> {
          if (transmission.sourceHost().equals(lastHost)
              && transmission.message().getClass().getSimpleName().equals("Echo")) {
            probedHosts.add(transmission.targetHost());
          }
        });
    cluster.startNode(LAST_WORKER);
    cluster.runForMillis(1000);

    assertThat(cluster.getNode(LAST_WORKER).client).isNotNull();
    assertThat(probedHosts).hasSizeBetween(8, 16);
  }

  /** The links of the logs stay intact, since their traffic would show which end is at fault. */
  @Test
  void fencesTheEndOfASingleBusyLinkThatIsCutOffFromOtherWorkers() {
    int cutOff = TestCluster.COORDINATOR_COUNT;
    var logPeerHosts = new HashSet<String>();
    cluster.simulation.observeMessages(
        transmission -> {
          if (transmission.sourceHost().equals(cluster.getMachine(cutOff).getHost())) {
            logPeerHosts.add(transmission.targetHost());
          }
        });
    cluster.runForMillis(3000);
    int[] peers =
        IntStream.rangeClosed(cutOff + 1, LAST_WORKER)
            .filter(peer -> !logPeerHosts.contains(cluster.getMachine(peer).getHost()))
            .toArray();
    for (int peer : peers) {
      cluster.simulation.partition(cluster.getMachine(cutOff), cluster.getMachine(peer));
    }

    cluster.getNode(peers[0]).client.suspectPeer(cluster.getNode(cutOff).incarnation);
    cluster.runForMillis(3000);

    assertThat(cluster.getNode(cutOff).isFenced).isTrue();
    assertThat(cluster.getNode(peers[0]).isFenced).isFalse();
  }

  @Test
  void announcesAPausedWorkerUntilItAnswers() {
    var client = cluster.getNode(TestCluster.COORDINATOR_COUNT).client;
    var paused = new NodeId(LAST_WORKER);
    cluster.getMachine(LAST_WORKER).pause();
    cluster.runForMillis(700);
    assertThat(client.isSilent(paused)).isFalse();

    cluster.runForMillis(750);
    assertThat(client.isSilent(paused)).isTrue();

    cluster.getMachine(LAST_WORKER).resume();
    cluster.runForMillis(300);
    assertThat(client.isSilent(paused)).isFalse();
  }

  /** The sample has every second worker, so it lacks one of the two peers. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void workerWithOneBrokenLinkJoinsOnlyAfterItsRepair(int peer) {
    cluster.simulation.partition(cluster.getMachine(peer), cluster.getMachine(LAST_WORKER));
    cluster.getNode(peer).client.suspectPeer(cluster.getNode(LAST_WORKER).incarnation);
    cluster.runForMillis(7000);
    assertThat(cluster.getNode(LAST_WORKER).isFenced).isTrue();

    cluster.restartNode(LAST_WORKER);
    cluster.runForMillis(4000);
    assertThat(cluster.getNode(LAST_WORKER).client).isNull();

    cluster.simulation.heal();
    cluster.runForMillis(4000);
    assertThat(cluster.getNode(LAST_WORKER).client).isNotNull();
  }
}
