package dev.ebb.benchmarks.search;

import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds the smallest count at which some candidate holds. It removes workers while any candidate
 * passes a short trial, and then adds workers until one passes a whole minute.
 */
final class OfflineSearch {
  private static final int SHORT_TRIAL_SECONDS = 6;

  private final Trials trials;
  private final List<Candidate> candidates;
  private final int maxCount;
  private final Instant deadline;
  private Candidate winner;

  /** Takes {@code candidates} in which those of one strategy are adjacent, to save migrations. */
  OfflineSearch(Trials trials, List<Candidate> candidates, int maxCount, Instant deadline) {
    this.deadline = deadline;
    this.trials = trials;
    this.candidates = candidates;
    this.maxCount = maxCount;
    this.winner = candidates.getFirst();
  }

  /** Returns nothing if even {@code maxCount} workers fail, or no count holds by the deadline. */
  Optional<Measurement> findBest(int initialCount) throws IOException, InterruptedException {
    int count = initialCount;
    while (count > 0 && tryCandidates(candidates, count, SHORT_TRIAL_SECONDS).isPresent()) {
      count--;
    }
    Optional<Measurement> best = Optional.empty();
    while (best.isEmpty() && count < maxCount && Instant.now().isBefore(deadline)) {
      best = tryCandidates(candidates, ++count, Criterion.HOLD_SECONDS);
    }
    return best;
  }

  /**
   * Returns whether the strategy that passed last passes a short trial on {@code count} workers.
   */
  boolean tryBestStrategy(int count) throws IOException, InterruptedException {
    List<Candidate> subset =
        candidates.stream()
            .filter(candidate -> candidate.strategy().equals(winner.strategy()))
            .toList();
    return tryCandidates(subset, count, SHORT_TRIAL_SECONDS).isPresent();
  }

  private Optional<Measurement> tryCandidates(List<Candidate> subset, int count, int minSeconds)
      throws IOException, InterruptedException {
    Comparator<Candidate> winnerFirst =
        Comparator.comparing(
                (Candidate candidate) -> !candidate.strategy().equals(winner.strategy()))
            .thenComparing(candidate -> !candidate.equals(winner));
    for (Candidate candidate : subset.stream().sorted(winnerFirst).toList()) {
      Optional<Measurement> measurement = trials.runTrial(candidate, count, minSeconds);
      if (measurement.isPresent()) {
        winner = candidate;
        return measurement;
      }
    }
    return Optional.empty();
  }
}
