package dev.ebb.peers.harness;

import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The figures that a generator and a checker print after a correct run. */
record ClientReport(long eventCount, long generatorLagMs, Latency overall, List<Latency> windows) {
  record Latency(long p50Ms, long p99Ms, long maxMs) {}

  private static final String LATENCY = "p50 (\\d+) ms, p99 (\\d+) ms, max (\\d+) ms";
  private static final long MAX_GROWTH_MS = 1_000;

  static ClientReport parseOutput(String output) throws IOException {
    MatchResult generator =
        findMatches("([\\d,]+) timed events, at most ([\\d,]+) ms behind", output).getFirst();
    return new ClientReport(
        parseNumber(generator, 1),
        parseNumber(generator, 2),
        parseLatency(findMatches("latency: " + LATENCY, output).getFirst()),
        findMatches("window at .*: " + LATENCY, output).stream()
            .map(ClientReport::parseLatency)
            .toList());
  }

  /**
   * Returns whether neither the engine nor the generator fell behind, from first to last window.
   */
  boolean isSustained() {
    // Either percentile alone can grow by chance, as alerts arrive in one burst for each commit.
    return generatorLagMs <= MAX_GROWTH_MS
        && !(hasGrown(Latency::p50Ms) && hasGrown(Latency::p99Ms));
  }

  private boolean hasGrown(ToLongFunction<Latency> percentile) {
    long firstMs = percentile.applyAsLong(windows.getFirst());
    long lastMs = percentile.applyAsLong(windows.getLast());
    return lastMs - firstMs > Math.max(MAX_GROWTH_MS, firstMs / 5);
  }

  private static List<MatchResult> findMatches(String regex, String output) throws IOException {
    List<MatchResult> matches = Pattern.compile(regex).matcher(output).results().toList();
    if (matches.isEmpty()) {
      throw new IOException("expected '" + regex + "' in the client's output:\n" + output);
    }
    return matches;
  }

  private static Latency parseLatency(MatchResult match) {
    return new Latency(parseNumber(match, 1), parseNumber(match, 2), parseNumber(match, 3));
  }

  private static long parseNumber(MatchResult match, int group) {
    return Long.parseLong(match.group(group).replace(",", ""));
  }
}
