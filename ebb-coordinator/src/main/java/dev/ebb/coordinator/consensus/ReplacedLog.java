package dev.ebb.coordinator.consensus;

import dev.ebb.coordinator.consensus.ProbeMessage.Answer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a member must discard its Raft log. The terms and indexes of two generations are
 * not comparable, so the log of the earlier one may neither win an election nor be continued.
 *
 * <p>A log that only lags is discarded too. That loses nothing that a client has seen, since each
 * leader stores the generation before it answers.
 *
 * @param isVoter whether the member has finished its probe
 */
record ReplacedLog(@Nullable String clusterId, long generation, boolean isVoter, int memberCount) {
  /** Returns the answer that shows a later generation, if the log must be discarded for it. */
  Optional<Answer> findEvidence(List<Answer> answers) {
    boolean hasCluster = generation != GenerationFile.NO_CLUSTER;
    List<Answer> later =
        answers.stream()
            .filter(answer -> answer.generation() > generation)
            .filter(
                answer ->
                    !hasCluster || (clusterId != null && clusterId.equals(answer.clusterId())))
            .toList();
    // One disk that was recovered apart from its cluster must not replace that cluster's logs.
    boolean isDecisive = !hasCluster || 2 * later.size() > memberCount;
    if (!isVoter) {
      return later.stream().filter(answer -> isDecisive || answer.isVoter()).findFirst();
    }
    // A voter usually lags, and then catches up, unless it keeps a peer from finishing its probe.
    return isDecisive && later.stream().noneMatch(Answer::isLeader)
        ? later.stream().filter(answer -> !answer.isVoter()).findFirst()
        : Optional.empty();
  }
}
