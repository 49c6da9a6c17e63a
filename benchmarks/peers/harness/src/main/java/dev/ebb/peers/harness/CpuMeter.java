package dev.ebb.peers.harness;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Samples the CPU time of all descendants of this process, except for the clients. */
final class CpuMeter {
  /** User and system time. {@code brokerSeconds} is a part of {@code totalSeconds}. */
  record Usage(double totalSeconds, double brokerSeconds) {}

  private final Engine engine;
  private final Processes clients;

  /** Keeps the last reading of a process that has exited. */
  private final Map<ProcessHandle, Duration> timesByProcess = new HashMap<>();

  private final NavigableMap<Long, Usage> samplesByTimeMs = new TreeMap<>();

  CpuMeter(Engine engine, Processes clients) {
    this.engine = engine;
    this.clients = clients;
  }

  void takeSample() {
    ProcessHandle.current()
        .descendants()
        .filter(process -> !clients.containsProcess(process))
        .forEach(
            process ->
                process
                    .info()
                    .totalCpuDuration()
                    .ifPresent(time -> timesByProcess.put(process, time)));
    samplesByTimeMs.put(
        System.currentTimeMillis(), new Usage(sumSeconds(_ -> true), sumSeconds(engine::isBroker)));
  }

  /** Returns the usage between the last samples before the two times. */
  Usage getUsage(long startMs, long endMs) {
    Usage start = samplesByTimeMs.floorEntry(startMs).getValue();
    Usage end = samplesByTimeMs.floorEntry(endMs).getValue();
    return new Usage(
        end.totalSeconds() - start.totalSeconds(), end.brokerSeconds() - start.brokerSeconds());
  }

  private double sumSeconds(Predicate<ProcessHandle> filter) {
    return timesByProcess.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .mapToDouble(entry -> entry.getValue().toMillis() / 1e3)
        .sum();
  }
}
