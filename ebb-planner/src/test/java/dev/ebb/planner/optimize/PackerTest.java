package dev.ebb.planner.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.ChainProfile;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The packing, against an exact solver. */
class PackerTest {
  private static final int CASE_COUNT = 200;
  private static final int TASK_COUNT = 12;
  private static final double TARGET_LOAD = 0.8;
  private static final long DISK_BYTES = 1L << 30;

  @Test
  void isWithinOneWorkerOfTheOptimum() {
    var caseCountsBySurplus = new TreeMap<Integer, Integer>();
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      var random = new Random(seed);
      int chainCount = random.nextInt(2, 5);
      var problem =
          new Placement(
              createModel(chainCount, random),
              createTasks(chainCount, random),
              List.of(),
              _ -> null);
      OptionalInt optimum =
          findFewestWorkers(problem, placement -> new ExactSolver(placement).hasSolution());
      if (optimum.isPresent()) {
        int count = findFewestWorkers(problem, PackerTest::isPackedWithinTargets).orElseThrow();
        caseCountsBySurplus.merge(count - optimum.getAsInt(), 1, Integer::sum);
      }
    }
    System.out.println("Cases by surplus workers: " + caseCountsBySurplus);
    assertThat(caseCountsBySurplus.keySet()).isSubsetOf(0, 1);
    assertThat(caseCountsBySurplus.get(0)).isGreaterThan(CASE_COUNT / 2);
  }

  @Test
  void leavesAChainWithoutRecordsOrStateSpread() {
    LoadModel model = createModel(2, new Random(1));
    ChainProfile last = model.getChains().getLast();
    var unused = new ChainProfile(last.descriptor(), 0, 0, new double[2], 0);
    List<TaskProfile> tasks =
        createTasks(2, new Random(1)).stream()
            .map(
                task ->
                    new TaskProfile(
                        task.id(),
                        task.index(),
                        task.share(),
                        new StateFootprint(0, 0),
                        null,
                        null,
                        0,
                        Double.POSITIVE_INFINITY))
            .toList();
    var placement =
        new Placement(
            new LoadModel(
                    model.getCosts(),
                    List.of(model.getChains().getFirst(), unused),
                    Duration.ofMillis(25),
                    TARGET_LOAD,
                    model.getRate())
                .withExtraNanos(/* the ticks of idle tasks */ new double[] {0, 1e6}),
            tasks,
            Collections.nCopies(
                3, new Machine(null, 1, 1, 0, new StateFootprint(DISK_BYTES, DISK_BYTES), true)),
            _ -> null);

    new Packer(placement).packTasks();

    assertThat(placement.getBins()).extracting(bin -> bin.countTasks(1)).containsExactly(2, 2, 2);
  }

  private static boolean isPackedWithinTargets(Placement emptyPlacement) {
    Placement packed = Candidates.repackWorkers(emptyPlacement);
    return packed.listUnassignedTasks().isEmpty()
        && packed.predictPeakLoad() <= TARGET_LOAD
        && packed.getBins().stream().allMatch(bin -> bin.getDiskUse() <= Tuning.TARGET_STORAGE_USE);
  }

  private static OptionalInt findFewestWorkers(Placement problem, Predicate<Placement> isSolved) {
    Placement placement = problem.copy();
    while (placement.countBins() < TASK_COUNT) {
      placement.addBin(new Machine(null, 1, 1, 0, new StateFootprint(DISK_BYTES, 0), true));
      if (isSolved.test(placement.copy())) {
        return OptionalInt.of(placement.countBins());
      }
    }
    return OptionalInt.empty();
  }

  /** Returns a random tree of chains that each take 0.3 to 1.3 workers. */
  private static LoadModel createModel(int chainCount, Random random) {
    double[][] selectivities = new double[chainCount][chainCount];
    for (int target = 1; target < chainCount; target++) {
      selectivities[random.nextInt(target)][target] = 1;
    }
    var chains = new ArrayList<ChainProfile>();
    for (double[] row : selectivities) {
      List<Integer> targets =
          IntStream.range(0, chainCount).filter(target -> row[target] > 0).boxed().toList();
      var descriptor =
          new Deployment.ChainDescriptor(
              List.of("stage"), TASK_COUNT / chainCount, chains.isEmpty(), targets);
      chains.add(new ChainProfile(descriptor, 1, 0, row, 0));
    }
    List<Double> executionNanos = random.doubles(chainCount, 3_000, 13_000).boxed().toList();
    var costs =
        new CostModel(
            executionNanos,
            1,
            50,
            random.nextDouble(500),
            0,
            random.nextDouble(300_000),
            0,
            0,
            0.05);
    return new LoadModel(costs, chains, Duration.ofMillis(25), TARGET_LOAD, 100_000);
  }

  private static List<TaskProfile> createTasks(int chainCount, Random random) {
    var tasks = new ArrayList<TaskProfile>();
    for (int chain = 0; chain < chainCount; chain++) {
      double[] weights = random.doubles(TASK_COUNT / chainCount, 1, 3).toArray();
      double totalWeight = Arrays.stream(weights).sum();
      for (int shard = 0; shard < weights.length; shard++) {
        tasks.add(
            new TaskProfile(
                new TaskId(chain, shard),
                tasks.size(),
                weights[shard] / totalWeight,
                new StateFootprint(random.nextLong(DISK_BYTES / 3), 0),
                null,
                null,
                0,
                Double.POSITIVE_INFINITY));
      }
    }
    return tasks;
  }
}
