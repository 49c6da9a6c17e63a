package dev.ebb.planner.synthetic;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A pipeline, with the true costs that the planner has to discover. */
public record Workload(List<Chain> chains, int outputChain) {
  /**
   * One chain. The first is the source.
   *
   * @param executionNanos per record, on a warm core of speed 1
   * @param selectivities the records sent to each later chain, per record processed
   */
  public record Chain(
      int shardCount, double executionNanos, long stateBytes, Map<Integer, Double> selectivities) {}

  /** Returns the fleet pipeline's light profile, with its full state. */
  public static Workload createLight(int shardCount) {
    return createFleet(shardCount, 1_600, 59_000_000_000L);
  }

  public static Workload createHeavy(int shardCount) {
    return createFleet(shardCount, 60_000, 1L << 30);
  }

  /** Returns four chains like the fleet's, in which a position takes {@code positionNanos}. */
  public static Workload createFleet(int shardCount, double positionNanos, long stateBytes) {
    return createFleet(shardCount, shardCount / 2, positionNanos, stateBytes);
  }

  /**
   * Like {@link #createFleet(int, double, long)}, with {@code laterCount} shards per later chain.
   */
  public static Workload createFleet(
      int shardCount, int laterCount, double positionNanos, long stateBytes) {
    return new Workload(
        List.of(
            new Chain(shardCount, 0.83 * positionNanos, stateBytes, Map.of(1, 1.0, 2, 0.05)),
            new Chain(laterCount, 0.12 * positionNanos, 1 << 25, Map.of(2, 0.003, 3, 0.005)),
            new Chain(laterCount, 0.75 * positionNanos, 1 << 25, Map.of(3, 0.08)),
            new Chain(laterCount, positionNanos, 1 << 20, Map.of())),
        2);
  }

  /** Returns seven equal chains in a row, as in a pipeline without chaining. */
  public static Workload createUnchained(int shardCount, double stageNanos) {
    return new Workload(
        IntStream.range(0, 7)
            .mapToObj(
                index ->
                    new Chain(
                        shardCount,
                        stageNanos,
                        1 << 27,
                        index < 6 ? Map.of(index + 1, 1.0) : Map.of()))
            .toList(),
        6);
  }

  public Deployment createDeployment() {
    var descriptors = new ArrayList<Deployment.ChainDescriptor>();
    var links = new ArrayList<Layout.Link>();
    for (Chain chain : chains) {
      for (int target : chain.selectivities().keySet()) {
        links.add(
            new Layout.Link("", descriptors.size(), target, false, false, null, Map.of(), false));
      }
      descriptors.add(
          new Deployment.ChainDescriptor(
              List.of("stage-" + descriptors.size()),
              chain.shardCount(),
              descriptors.isEmpty(),
              chain.selectivities().keySet().stream().sorted().toList()));
    }
    return Deployment.ofChains("synthetic", descriptors)
        .withLayout(new Layout(1, descriptors, List.of(), links));
  }

  double getSelectivity(int source, int target) {
    return chains.get(source).selectivities().getOrDefault(target, 0.0);
  }

  /** Returns the fraction of the outputs whose path includes each chain. */
  double[] computeOutputShares() {
    double[] rates = computeRelativeRates();
    double[] shares = new double[chains.size()];
    shares[outputChain] = 1;
    for (int target = outputChain; target > 0; target--) {
      for (int source = 0; source < target; source++) {
        shares[source] +=
            shares[target] * rates[source] * getSelectivity(source, target) / rates[target];
      }
    }
    return shares;
  }

  /** Returns the records that each chain processes per ingress record. */
  double[] computeRelativeRates() {
    double[] rates = new double[chains.size()];
    rates[0] = 1;
    for (int source = 0; source < rates.length; source++) {
      for (int target = source + 1; target < rates.length; target++) {
        rates[target] += rates[source] * getSelectivity(source, target);
      }
    }
    return rates;
  }
}
