package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fences nodes that have failed, and remembers why. */
final class Fencer {
  private static final Logger LOG = LoggerFactory.getLogger(Fencer.class);

  private record Decision(Incarnation incarnation, String reason, long number) {}

  private final Proposer proposer;
  private final Map<NodeId, Decision> latestDecisions = new HashMap<>();
  private long decisionCount;

  Fencer(Proposer proposer) {
    this.proposer = proposer;
  }

  void fenceNode(Incarnation incarnation, String reason) {
    LOG.warn("Fencing {}: {}", incarnation, reason);
    latestDecisions.put(incarnation.node(), new Decision(incarnation, reason, ++decisionCount));
    proposer.propose(new Command.SetStatus(incarnation, Member.Status.FENCED));
  }

  /** Returns a number that is higher the later {@code node} has failed, or 0 if it has not. */
  long getFailureRecency(NodeId node) {
    Decision decision = latestDecisions.get(node);
    return decision == null ? 0 : decision.number;
  }

  Optional<String> findReason(Incarnation incarnation) {
    return Optional.ofNullable(latestDecisions.get(incarnation.node()))
        .filter(decision -> decision.incarnation.equals(incarnation))
        .map(Decision::reason);
  }
}
