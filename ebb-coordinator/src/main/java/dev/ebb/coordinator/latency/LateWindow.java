package dev.ebb.coordinator.latency;

import dev.ebb.cluster.trace.Stall;
import dev.ebb.cluster.trace.WaitKind;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Ten seconds in which the outputs' p99 latency exceeded the limit.
 *
 * @param latencyP99Ms includes the waits in producers and for consumers
 * @param longestWait the label of the {@link WaitKind} that delayed the late outputs most, or
 *     "untraced"
 * @param node the node that caused most of that wait
 * @param cause the label of a {@link Stall}, or another cause that docs/reference/monitoring.md
 *     lists
 * @param waitsMs the late outputs' mean time in each wait
 * @param stallsMs the highest value of each stall in the reports of {@code node}
 */
public record LateWindow(
    long endTimeMs,
    long latencyP99Ms,
    String longestWait,
    int node,
    String cause,
    Map<String, Long> waitsMs,
    Map<String, Long> stallsMs) {
  static final String SLOW_PRODUCER = "slow_producer";
  static final String SLOW_ACKNOWLEDGEMENT = "slow_acknowledgement";

  private static final Map<String, String> ADVICE_BY_CAUSE =
      Map.of(
          SLOW_ACKNOWLEDGEMENT,
          "; advice: producers wait for their earlier requests, so set"
              + " max.in.flight.requests.per.connection to 5, or use more producers",
          SLOW_PRODUCER,
          "; advice: set the producers' max.in.flight.requests.per.connection to 5, lower their"
              + " linger.ms, or check their CPU and network");

  /** Returns one line with everything but the time. */
  public String describeDiagnosis() {
    return "p99 %d ms: %s on node-%d, cause %s%s%s%s"
        .formatted(
            latencyP99Ms,
            longestWait,
            node,
            cause,
            describeTimes("waits", waitsMs),
            describeTimes("stalls", stallsMs),
            ADVICE_BY_CAUSE.getOrDefault(cause, ""));
  }

  LateWindow withCause(int causingNode, String newCause) {
    return new LateWindow(
        endTimeMs, latencyP99Ms, longestWait, causingNode, newCause, waitsMs, stallsMs);
  }

  /** Lists the positive times, the longest first. */
  private static String describeTimes(String label, Map<String, Long> timesMs) {
    String times =
        timesMs.entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .map(entry -> entry.getKey().replace('_', ' ') + " " + entry.getValue() + " ms")
            .collect(Collectors.joining(", "));
    return times.isEmpty() ? "" : "; " + label + ": " + times;
  }
}
