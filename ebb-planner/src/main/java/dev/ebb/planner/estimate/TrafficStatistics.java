package dev.ebb.planner.estimate;

import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.model.ChainProfile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cluster-wide ratios for each chain, such as its time per record and its selectivities. */
final class TrafficStatistics {
  /** One chain's decaying sums. */
  private static final class Sums {
    final double[] sentRecords;
    double ingressRecords;
    double processedRecords;
    double outputRecords;
    double inputBytes;
    double timedRecords;
    double executionNanos;

    Sums(int chainCount) {
      sentRecords = new double[chainCount];
    }
  }

  private final List<Deployment.ChainDescriptor> descriptors;
  private final List<Sums> chains;

  TrafficStatistics(List<Deployment.ChainDescriptor> descriptors) {
    this.descriptors = descriptors;
    chains = descriptors.stream().map(_ -> new Sums(descriptors.size())).toList();
  }

  void addObservation(Observation observation, MachineStatistics machine) {
    double weight = observation.weight();
    for (TaskReport task : observation.report().tasks()) {
      Sums sums = chains.get(task.task().chain());
      for (int target = 0; target < task.sentRecords().size(); target++) {
        sums.sentRecords[target] += task.sentRecords().get(target);
      }
      sums.processedRecords += task.processedRecords();
      sums.outputRecords +=
          task.progress().outputs().stream().mapToLong(TaskProgress.Output::newRecords).sum();
      sums.inputBytes += task.inputBytes();
      sums.timedRecords += weight * task.processedRecords();
      sums.executionNanos += weight * machine.getCoreSpeed() * observation.getCpuNanos(task);
    }
  }

  /** Adds the {@code recordCount} that producers have offered to {@code chain}. */
  void addIngress(int chain, double recordCount) {
    chains.get(chain).ingressRecords += recordCount;
  }

  /** Returns the ingress records that take as long as {@code recordCounts}, which is by chain. */
  double convertToIngress(double[] recordCounts) {
    double[] rates = computeRelativeRates();
    List<Double> executionNanos = listExecutionNanos();
    double totalNanos = 0;
    double nanosPerIngressRecord = 0;
    for (int chain = 0; chain < rates.length; chain++) {
      totalNanos += recordCounts[chain] * executionNanos.get(chain);
      nanosPerIngressRecord += rates[chain] * executionNanos.get(chain);
    }
    return Numerics.divideOrZero(totalNanos, nanosPerIngressRecord);
  }

  void decayWeights(double factor) {
    for (Sums sums : chains) {
      Arrays.setAll(sums.sentRecords, target -> sums.sentRecords[target] * factor);
      sums.ingressRecords *= factor;
      sums.processedRecords *= factor;
      sums.outputRecords *= factor;
      sums.inputBytes *= factor;
      sums.timedRecords *= factor;
      sums.executionNanos *= factor;
    }
  }

  /** Returns each chain's CPU time per record, on a warm core of speed 1. */
  List<Double> listExecutionNanos() {
    return chains.stream()
        .map(sums -> Numerics.divideOrZero(sums.executionNanos, sums.timedRecords))
        .toList();
  }

  List<ChainProfile> listProfiles() {
    double[] rates = computeRelativeRates();
    double[] outputShares = computeOutputShares();
    return IntStream.range(0, rates.length)
        .mapToObj(
            chain ->
                new ChainProfile(
                    descriptors.get(chain),
                    rates[chain],
                    Numerics.divideOrZero(
                        chains.get(chain).inputBytes, chains.get(chain).processedRecords),
                    IntStream.range(0, rates.length)
                        .mapToDouble(target -> getSelectivity(chain, target))
                        .toArray(),
                    outputShares[chain]))
        .toList();
  }

  /** Propagates one ingress record through the graph, as if no chain were a bottleneck. */
  private double[] computeRelativeRates() {
    double ingressRecords = chains.stream().mapToDouble(sums -> sums.ingressRecords).sum();
    double[] rates = new double[chains.size()];
    // Chains may be numbered in any order, and no path is longer than their count.
    for (int pass = 0; pass < rates.length; pass++) {
      for (int chain = 0; chain < rates.length; chain++) {
        double rate = Numerics.divideOrZero(chains.get(chain).ingressRecords, ingressRecords);
        for (int source = 0; source < rates.length; source++) {
          rate += source == chain ? 0 : rates[source] * getSelectivity(source, chain);
        }
        // A record that reaches the wrong shard of its chain is forwarded, at most once.
        rates[chain] = rate / Math.max(0.5, 1 - getSelectivity(chain, chain));
      }
    }
    return rates;
  }

  /** Follows the outputs back to the sources, in proportion to each chain's inputs. */
  private double[] computeOutputShares() {
    double outputRecords = chains.stream().mapToDouble(sums -> sums.outputRecords).sum();
    double[] shares = new double[chains.size()];
    for (int chain = shares.length - 1; chain >= 0; chain--) {
      Sums sums = chains.get(chain);
      double share = Numerics.divideOrZero(sums.outputRecords, outputRecords);
      for (int target = chain + 1; target < shares.length; target++) {
        share +=
            shares[target]
                * Numerics.divideOrZero(
                    sums.sentRecords[target], chains.get(target).processedRecords);
      }
      shares[chain] = Math.min(1, share);
    }
    return shares;
  }

  private double getSelectivity(int source, int target) {
    Sums sums = chains.get(source);
    return Numerics.divideOrZero(sums.sentRecords[target], sums.processedRecords);
  }
}
