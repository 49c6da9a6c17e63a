package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.cluster.MachineCounters;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Measures whole machines over each series of latency windows that have one constant rate. */
final class MachineProbe implements Probe {
  private record Plateau(long startMillis, long endMillis, double rate) {}

  /** A thread's counter is omitted below this share of the largest one of its kind. */
  private static final double MIN_THREAD_SHARE = 0.01;

  private final List<String> addresses;
  private final LoadClock clock;
  private final List<Plateau> plateaus = new ArrayList<>();
  private final TreeSet<Long> sampleTimes = new TreeSet<>();
  private final Map<Long, List<CompletableFuture<MachineCounters>>> samples = new HashMap<>();

  MachineProbe(List<String> addresses, Workload workload, LoadClock clock) {
    this.addresses = addresses;
    this.clock = clock;
    long end = workload.getWarmUpMillis() + LatencyRecorder.WINDOW_MILLIS;
    for (; end <= workload.getEndMillis(); end += LatencyRecorder.WINDOW_MILLIS) {
      long start = end - LatencyRecorder.WINDOW_MILLIS;
      double rate = workload.getProfile().getRateAt(start / 1e3);
      if (rate == workload.getProfile().getRateAt(end / 1e3)) {
        boolean continues = !plateaus.isEmpty() && plateaus.getLast().endMillis() == start;
        plateaus.add(
            new Plateau(continues ? plateaus.removeLast().startMillis() : start, end, rate));
      }
    }
    plateaus.forEach(each -> sampleTimes.addAll(List.of(each.startMillis(), each.endMillis())));
  }

  @Override
  public void poll() {
    if (!sampleTimes.isEmpty() && clock.getMillis() >= sampleTimes.first()) {
      samples.put(
          sampleTimes.removeFirst(), addresses.stream().map(MachineCounters::fetch).toList());
    }
  }

  void printReport() {
    for (Plateau plateau : plateaus) {
      Map<String, DoubleSummaryStatistics> rates = computeRates(plateau);
      if (!rates.isEmpty()) {
        long seconds = (plateau.endMillis() - plateau.startMillis()) / 1_000;
        String title = Report.formatText("%,.0f/s for %d s, per second:", plateau.rate(), seconds);
        Report.printLine("%-40s %11s %11s %11s %9s", title, "sum", "mean", "max", "per event");
        rates.forEach(
            (name, rate) -> {
              if (rate.getSum() > MIN_THREAD_SHARE * findLargestOfKind(rates, name)) {
                printCounter(name, rate, plateau);
              }
            });
      }
    }
  }

  private Map<String, DoubleSummaryStatistics> computeRates(Plateau plateau) {
    var rates = new TreeMap<String, DoubleSummaryStatistics>();
    var starts = samples.getOrDefault(plateau.startMillis(), List.of());
    var ends = samples.getOrDefault(plateau.endMillis(), List.of());
    for (int i = 0; i < ends.size(); i++) {
      if (starts.get(i).state() != Future.State.SUCCESS
          || ends.get(i).state() != Future.State.SUCCESS) {
        Report.printLine("warning: %s did not report its counters", addresses.get(i));
        continue;
      }
      ends.get(i)
          .resultNow()
          .computeRatesSince(starts.get(i).resultNow())
          .forEach(
              (name, rate) ->
                  rates.computeIfAbsent(name, _ -> new DoubleSummaryStatistics()).accept(rate));
    }
    return rates;
  }

  /** A counter's kind is its name up to a colon, after which a thread's name follows. */
  private static double findLargestOfKind(Map<String, DoubleSummaryStatistics> rates, String name) {
    String kind = name.replaceFirst(":.*", ":");
    return rates.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(kind))
        .mapToDouble(entry -> entry.getValue().getSum())
        .max()
        .orElseThrow();
  }

  private static void printCounter(String name, DoubleSummaryStatistics rate, Plateau plateau) {
    String number = rate.getMax() < 100 ? " %11.3f" : " %,11.0f";
    Report.printLine(
        "  %-38s" + number.repeat(3) + (name.contains("bytes") ? " %9.1f" : ""),
        name,
        rate.getSum(),
        rate.getAverage(),
        rate.getMax(),
        rate.getSum() / plateau.rate());
  }
}
