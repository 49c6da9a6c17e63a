package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.ClusterClock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockQuorumTest {
  private static final long TRUE_TIME_MS = 1_000_000_000;
  private static final long SKEW_MS = 7_200_000;
  private static final List<NodeId> NODES = IntStream.range(0, 5).mapToObj(NodeId::new).toList();

  private final ClusterClock ownClock = new ClusterClock(() -> 0, () -> TRUE_TIME_MS);
  private final ClockQuorum quorum = new ClockQuorum(ownClock, () -> NODES, 0);

  @Test
  void givesNoBoundsFromAMinority() {
    addSamples(0, SKEW_MS, SKEW_MS);

    assertThat(quorum.findBounds(NODES.getFirst(), 0)).isNull();
  }

  @Test
  void boundsContainTheTrueTimeIfMostPresentClocksAreWrong() {
    addSamples(0, SKEW_MS, SKEW_MS, 0);
    assertThat(quorum.findBounds(null, 0))
        .isEqualTo(new ClusterClock.Bounds(TRUE_TIME_MS, TRUE_TIME_MS + SKEW_MS));

    addSamples(2000, -SKEW_MS, -SKEW_MS, 0);
    assertThat(quorum.findBounds(null, 2000))
        .isEqualTo(new ClusterClock.Bounds(TRUE_TIME_MS - SKEW_MS, TRUE_TIME_MS));
  }

  @Test
  void givesNewProcessesTheEarliestClockWhileMostNodesAreAbsent() {
    addSamples(5000, SKEW_MS, 0);

    assertThat(quorum.findBounds(NODES.getFirst(), 5000).earliestMs()).isEqualTo(TRUE_TIME_MS);
    assertThat(quorum.findBounds(NODES.getLast(), 5000)).isNull();
  }

  @Test
  void prefersTheTimeOfAnEarlierMajorityToThePresentClocks() {
    ownClock.applyBounds(new ClusterClock.Bounds(TRUE_TIME_MS, TRUE_TIME_MS));
    addSamples(5000, SKEW_MS, SKEW_MS);

    assertThat(quorum.findBounds(NODES.getFirst(), 5000).earliestMs()).isEqualTo(TRUE_TIME_MS);
  }

  @Test
  void givesANewProcessTheClustersTimeAndNotThatOfTheSlowestClock() {
    ownClock.applyBounds(new ClusterClock.Bounds(TRUE_TIME_MS, TRUE_TIME_MS));
    addSamples(0, -SKEW_MS, 0, 0);
    var restarted = new ClusterClock(() -> 0, () -> TRUE_TIME_MS);

    restarted.applyBounds(quorum.findBounds(NODES.get(1), 0));

    assertThat(restarted.getTimeMs()).isEqualTo(TRUE_TIME_MS);
  }

  private void addSamples(long monotonicMs, long... skewsMs) {
    for (int index = 0; index < skewsMs.length; index++) {
      quorum.addSample(NODES.get(index), TRUE_TIME_MS + skewsMs[index], monotonicMs);
    }
  }
}
