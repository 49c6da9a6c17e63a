package dev.ebb.planner.model;

import dev.ebb.cluster.Relays;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Predicts the work of a worker from its tasks, at one ingress rate. */
public final class LoadModel {
  /** Gives the tasks of an idle cluster equal weights. */
  private static final double NEGLIGIBLE_WORK = 1e-6;

  private final CostModel costs;
  private final List<ChainProfile> chains;
  private final Duration flushInterval;

  private final double targetLoad;
  private final double rate;

  /** For each chain, the execution per second that does not depend on {@link #rate}. */
  private final double[] extraNanos;

  /** The factor by which the demand may rise before further workers could help. */
  private final double surgeFactor;

  private final double flushRate;
  private final double[] chainWork;

  public LoadModel(
      CostModel costs,
      List<ChainProfile> chains,
      Duration flushInterval,
      double targetLoad,
      double rate) {
    this(costs, chains, flushInterval, targetLoad, rate, new double[chains.size()], 1);
  }

  private LoadModel(
      CostModel costs,
      List<ChainProfile> chains,
      Duration flushInterval,
      double targetLoad,
      double rate,
      double[] extraNanos,
      double surgeFactor) {
    this.surgeFactor = surgeFactor;
    this.costs = costs;
    this.chains = chains;
    this.flushInterval = flushInterval;

    this.targetLoad = targetLoad;
    this.rate = rate;
    this.extraNanos = extraNanos;
    flushRate = 1 / Numerics.toSeconds(flushInterval);
    chainWork = new double[chains.size()];
    for (int chain = 0; chain < chainWork.length; chain++) {
      double[] shares = new double[chainWork.length];
      shares[chain] = 1;
      chainWork[chain] = costs.computeLoad(predictUsage(shares, 0, 0, false)) - costs.baseLoad();
    }
  }

  public LoadModel withRate(double newRate) {
    return new LoadModel(
        costs, chains, flushInterval, targetLoad, newRate, extraNanos, surgeFactor);
  }

  /** Returns a model in which each chain also executes for {@code newExtraNanos} per second. */
  public LoadModel withExtraNanos(double[] newExtraNanos) {
    return new LoadModel(
        costs, chains, flushInterval, targetLoad, rate, newExtraNanos, surgeFactor);
  }

  /** Returns a model with {@code factor} times the rate and the extra execution. */
  public LoadModel scaleDemand(double factor) {
    double[] scaledNanos = Arrays.stream(extraNanos).map(nanos -> factor * nanos).toArray();
    return new LoadModel(
        costs, chains, flushInterval, targetLoad, factor * rate, scaledNanos, surgeFactor);
  }

  /** Returns the model of one record per second, without extra execution. */
  public LoadModel toUnitRate() {
    return new LoadModel(costs, chains, flushInterval, targetLoad, 1);
  }

  public LoadModel withTargetLoad(double newTargetLoad) {
    return new LoadModel(
        costs, chains, flushInterval, newTargetLoad, rate, extraNanos, surgeFactor);
  }

  /** Returns the model of {@code newRate}, which may surge to {@code peakRate}. */
  public LoadModel withRates(double newRate, double peakRate) {
    double factor = Math.max(1, Numerics.divideOrZero(peakRate, newRate));
    return new LoadModel(costs, chains, flushInterval, targetLoad, newRate, extraNanos, factor);
  }

  double getSurgeFactor() {
    return surgeFactor;
  }

  public CostModel getCosts() {
    return costs;
  }

  public List<ChainProfile> getChains() {
    return chains;
  }

  public double getRate() {
    return rate;
  }

  /** Returns the cores of speed 1 that the extra execution of all chains takes. */
  public double sumExtraWork() {
    return Arrays.stream(extraNanos).sum() / Numerics.NANOS_PER_SECOND;
  }

  /** Returns the execution of {@code chain} per second. */
  public double predictExecutionNanos(int chain) {
    return rate * chains.get(chain).relativeRate() * costs.executionNanos().get(chain)
        + extraNanos[chain];
  }

  /** Returns the load at which a further worker saves as much risk as it costs. */
  public double getTargetLoad() {
    return targetLoad;
  }

  /** Returns the load that the worker of {@code task} keeps free for the outputs that pass it. */
  public double computeHeadroom(TaskProfile task) {
    return Tuning.OUTPUT_HEADROOM * chains.get(task.getChain()).outputShare() * task.share();
  }

  /** Divides {@code workerCount} among the chains by their work, and rounds up. */
  public int[] estimateHostCounts(int workerCount) {
    double totalWork = Arrays.stream(chainWork).sum();
    return Arrays.stream(chainWork)
        .mapToInt(work -> 1 + (int) (workerCount * Numerics.divideOrZero(work, totalWork)))
        .toArray();
  }

  /** Returns the cores of speed 1 that a worker with {@code hostedChains} takes for no task. */
  public double computeFixedWork(IntPredicate hostedChains, int[] hostCounts, int workerCount) {
    double messageCount = flushRate * countLinks(hostedChains, hostCounts, workerCount);
    return costs.computeLoad(new Usage(0, 0, 0, 0, messageCount, hasSource(hostedChains), 0));
  }

  /**
   * Counts, for each edge of the pipeline, the workers that one with {@code hostedChains} sends to
   * or receives from. Relays bound that to about what it is where they start.
   */
  int countLinks(IntPredicate hostedChains, int[] hostCounts, int workerCount) {
    int linkCount = 0;
    for (int source = 0; source < hostCounts.length; source++) {
      for (int target : chains.get(source).descriptor().downstreamChains()) {
        int sourceCount = hostedChains.test(source) ? 1 : 0;
        int targetCount = hostedChains.test(target) ? 1 : 0;
        linkCount += sourceCount * (hostCounts[target] - targetCount);
        linkCount += targetCount * (hostCounts[source] - sourceCount);
      }
    }
    return Relays.isRelayed(workerCount)
        ? Math.min(linkCount, Relays.MAX_DIRECT_WORKERS)
        : linkCount;
  }

  boolean hasSource(IntPredicate hostedChains) {
    for (int chain = 0; chain < chains.size(); chain++) {
      if (hostedChains.test(chain) && chains.get(chain).descriptor().isSource()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the cores of speed 1 that {@code task} takes, if all its handoffs are remote. */
  public double computeWork(TaskProfile task) {
    return computeRecordWork(task) + computeIdleTaskWork();
  }

  double computeIdleTaskWork() {
    return costs.taskNanos() / Numerics.NANOS_PER_SECOND + NEGLIGIBLE_WORK;
  }

  /** Returns the part of {@link #computeWork} that is proportional to the demand. */
  public double computeRecordWork(TaskProfile task) {
    return task.share() * chainWork[task.getChain()];
  }

  /** Returns the usage of a worker that has {@code shares} of the chains' records. */
  public Usage predictUsage(double[] shares, int taskCount, int linkCount, boolean hasProducers) {
    double executionNanos = 0;
    double byteCount = 0;
    double localRecords = 0;
    double remoteRecords = 0;
    for (int source = 0; source < shares.length; source++) {
      ChainProfile chain = chains.get(source);
      double chainRate = rate * chain.relativeRate();
      executionNanos += shares[source] * predictExecutionNanos(source);
      byteCount += chainRate * shares[source] * chain.recordBytes();
      for (int target = 0; target < shares.length; target++) {
        double edgeRate = chainRate * chain.selectivities()[target];
        double localShare = shares[source] * shares[target];
        localRecords += edgeRate * localShare;
        remoteRecords += edgeRate * (shares[source] + shares[target] - 2 * localShare);
      }
    }
    return new Usage(
        executionNanos,
        localRecords,
        remoteRecords,
        byteCount,
        linkCount * flushRate,
        hasProducers,
        taskCount);
  }
}
