package dev.ebb.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Maps a packing onto real workers. Tasks of one chain are interchangeable but for their share, so
 * a bin is treated as a quota per chain, which its worker fills with its present tasks first.
 */
final class PackingMapper {
  private PackingMapper() {}

  /** Rearranges {@code placement} after {@code packing}, which has at most one bin per worker. */
  static void applyPacking(List<Bin> packing, Placement placement) {
    Map<Bin, Bin> quotas = matchBins(packing, placement);
    var displaced = new ArrayList<TaskProfile>();
    for (Bin worker : placement.getBins()) {
      Bin quota = quotas.get(worker);
      List<TaskProfile> tasks =
          worker.getTasks().stream().sorted(TaskProfile.DESCENDING_SHARE).toList();
      tasks.forEach(task -> placement.removeTask(worker, task));
      for (TaskProfile task : tasks) {
        if (quota != null
            && computeUnusedShare(quota, worker, task.getChain()) > 0.75 * task.share()) {
          placement.addTask(worker, task);
        } else {
          displaced.add(task);
        }
      }
    }
    displaced.sort(TaskProfile.DESCENDING_SHARE);
    for (int chain = 0; chain < placement.getModel().getChainCount(); chain++) {
      fillQuotas(chain, displaced, quotas, placement);
    }
  }

  /** Greedily gives each bin the worker that can keep the most bytes. Returns bins by worker. */
  private static Map<Bin, Bin> matchBins(List<Bin> packing, Placement placement) {
    double[] chainBytes = new double[placement.getModel().getChainCount()];
    packing.forEach(
        bin ->
            bin.getTasks()
                .forEach(task -> chainBytes[task.getChain()] += task.getMigrationBytes()));
    var unmatched = new ArrayList<>(placement.getBins());
    var quotas = new LinkedHashMap<Bin, Bin>();
    for (Bin quota : packing) {
      Bin worker =
          Collections.max(
              unmatched,
              Comparator.comparingDouble(bin -> computeKeptBytes(quota, bin, chainBytes)));
      unmatched.remove(worker);
      quotas.put(worker, quota);
    }
    return quotas;
  }

  private static double computeKeptBytes(Bin quota, Bin worker, double[] chainBytes) {
    double keptBytes = 0;
    for (int chain = 0; chain < chainBytes.length; chain++) {
      keptBytes += chainBytes[chain] * Math.min(quota.getShare(chain), worker.getShare(chain));
    }
    return keptBytes;
  }

  private static void fillQuotas(
      int chain, List<TaskProfile> tasks, Map<Bin, Bin> quotas, Placement placement) {
    var queue =
        new PriorityQueue<Map.Entry<Bin, Bin>>(
            Comparator.comparingDouble(
                entry -> -computeUnusedShare(entry.getValue(), entry.getKey(), chain)));
    quotas.entrySet().stream()
        .filter(entry -> entry.getValue().hostsChain(chain))
        .forEach(queue::add);
    for (TaskProfile task : tasks) {
      if (task.getChain() == chain) {
        Map.Entry<Bin, Bin> entry = queue.remove();
        placement.addTask(entry.getKey(), task);
        queue.add(entry);
      }
    }
  }

  private static double computeUnusedShare(Bin quota, Bin worker, int chain) {
    return quota.getShare(chain) - worker.getShare(chain);
  }
}
