package dev.ebb.planner.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Relays;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.model.ChainProfile;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search, on two chains of 200 tasks whose costs are known. */
class CandidatesTest {
  private static final int SHARD_COUNT = 200;
  private static final double TARGET_LOAD = 0.7;

  @ParameterizedTest
  @ValueSource(doubles = {3, 10, 30})
  void findsTheCountThatTheWorkLoadsToTheTarget(double cores) {
    Placement best = searchCount(createPlacement(cores, 0, 1));

    assertThat((double) best.countBins())
        .isBetween(cores / TARGET_LOAD - 1, 1.05 * cores / TARGET_LOAD + 1);
    assertThat(best.predictPeakLoad()).isLessThan(TARGET_LOAD + 0.1);
  }

  @Test
  void stopsGrowingWhenLinksWouldConsumeTheAddedCapacity() {
    Placement best = searchCount(createPlacement(30, 3e6, 1));

    assertThat(best.countBins()).isBetween(20, Relays.MAX_DIRECT_WORKERS);
    assertThat(best.predictPeakLoad()).isGreaterThan(1);
  }

  @Test
  void growsPastTheCountAtWhichRelaysStart() {
    Placement best = searchCount(createPlacement(24, 400_000, 1));

    assertThat(best.countBins()).isGreaterThan(Relays.MAX_DIRECT_WORKERS);

    assertThat(best.predictPeakLoad()).isLessThan(TARGET_LOAD + 0.1);
  }

  @Test
  void repacksAnEvenSpreadSoThatMostWorkersHaveOneChain() {
    Placement even = createPlacement(8, 500_000, 20);

    Placement packed = Candidates.repackWorkers(even);

    assertThat(packed.getBins())
        .filteredOn(bin -> bin.hostsChain(0) && bin.hostsChain(1))
        .hasSizeLessThanOrEqualTo(1);
    assertThat(packed.predictPeakLoad()).isLessThan(even.predictPeakLoad() - 0.15);
  }

  private static Placement searchCount(Placement placement) {
    return Candidates.searchCount(placement, placement, 2 * SHARD_COUNT);
  }

  private static Placement createPlacement(double cores, double messageNanos, int workerCount) {
    var costs = new CostModel(List.of(500.0, 500.0), 1, 0, 0, 0, messageNanos, 0, 0, 0);
    List<ChainProfile> chains =
        List.of(
            new ChainProfile(
                new Deployment.ChainDescriptor(List.of("first"), SHARD_COUNT, true, List.of(1)),
                1,
                0,
                new double[] {0, 1},
                0),
            new ChainProfile(
                new Deployment.ChainDescriptor(List.of("second"), SHARD_COUNT, false, List.of()),
                1,
                0,
                new double[2],
                0));
    var model = new LoadModel(costs, chains, Duration.ofMillis(50), TARGET_LOAD, cores * 1e6);
    List<TaskProfile> tasks =
        IntStream.range(0, 2 * SHARD_COUNT)
            .mapToObj(
                index ->
                    new TaskProfile(
                        new TaskId(index / SHARD_COUNT, index % SHARD_COUNT),
                        index,
                        1.0 / SHARD_COUNT,
                        new StateFootprint(0, 0),
                        new NodeId(index % workerCount),
                        null,
                        0,
                        Double.POSITIVE_INFINITY))
            .toList();
    List<Machine> machines =
        IntStream.range(0, workerCount)
            .mapToObj(
                id -> new Machine(new NodeId(id), 1, 1, 0, new StateFootprint(1 << 30, 0), true))
            .toList();
    return new Placement(model, tasks, machines, TaskProfile::location);
  }
}
