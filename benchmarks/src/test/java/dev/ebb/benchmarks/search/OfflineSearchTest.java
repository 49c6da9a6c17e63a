package dev.ebb.benchmarks.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OfflineSearchTest {
  private static final Candidate EVEN = new Candidate("even", 30);
  private static final Candidate STAGED = new Candidate("staged", 20);

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 16})
  void findsTheSmallestCountOfAnyCandidateFromAnyStart(int initialCount) throws Exception {
    Trials trials =
        createTrials((candidate, count) -> count >= (candidate.equals(STAGED) ? 9 : 12), 0);

    Measurement best = findBest(trials, initialCount).orElseThrow();

    assertThat(best.workerCount()).isEqualTo(9);
    assertThat(best.details()).isEqualTo(STAGED.toString());
    assertThat(best.endSecond()).isEqualTo(Criterion.HOLD_SECONDS);
  }

  @Test
  void rejectsACountThatHoldsOnlyBriefly() throws Exception {
    Trials trials = createTrials((_, count) -> count >= 9, 2);

    assertThat(findBest(trials, 16).orElseThrow().workerCount()).isEqualTo(11);
  }

  @Test
  void findsNothingIfTheMaximumFails() throws Exception {
    assertThat(findBest(createTrials((_, _) -> false, 0), 12)).isEmpty();
  }

  private static Optional<Measurement> findBest(Trials trials, int initialCount) throws Exception {
    return new OfflineSearch(trials, List.of(EVEN, STAGED), 16, Instant.MAX).findBest(initialCount);
  }

  /** A whole minute needs {@code extraCount} more workers than a short trial. */
  private static Trials createTrials(BiPredicate<Candidate, Integer> holds, int extraCount) {
    return (candidate, count, seconds) ->
        Optional.of(new Measurement(count, candidate.toString(), 0, seconds))
            .filter(
                _ ->
                    holds.test(
                        candidate, seconds < Criterion.HOLD_SECONDS ? count : count - extraCount));
  }
}
