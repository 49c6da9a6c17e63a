package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when an action is worth its price, as in the ski-rental problem: how long a saving will
 * last is unknown, so it is judged by how long it has lasted. An overload thus gets a reaction at
 * once, a small saving after minutes, and noise never.
 */
final class RegretLedger {
  /** What each action would have saved since it last saved nothing, in worker-seconds. */
  private final Map<Action, Double> regrets = new EnumMap<>(Action.class);

  /** Books the last {@code elapsedSeconds}, and returns the candidate that is most overdue. */
  Optional<Candidate> selectCandidate(
      List<Candidate> candidates, double elapsedSeconds, double leadSeconds) {
    regrets.keySet().retainAll(candidates.stream().map(Candidate::action).toList());
    Candidate best = null;
    double bestMargin = 0;
    for (Candidate candidate : candidates) {
      double saving = candidate.computeSaving();
      if (saving <= 0) {
        regrets.remove(candidate.action());
        continue;
      }
      double regret = regrets.merge(candidate.action(), saving * elapsedSeconds, Double::sum);
      double margin = regret - Tuning.REGRET_FRACTION * candidate.computePrice(leadSeconds);
      if (margin > bestMargin) {
        best = candidate;
        bestMargin = margin;
      }
    }
    if (best != null) {
      regrets.clear();
    }
    return Optional.ofNullable(best);
  }
}
