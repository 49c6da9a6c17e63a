package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.EchoProbe;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.ingress.PreviousOwners;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The writers of the log from which a task has recovered. */
final class FailedOwners implements PreviousOwners {
  /** A later close may be a timeout. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final WorkerServices worker;
  private final List<NodeId> nodes;
  private final List<Incarnation> writers;
  private final Set<NodeId> probedNodes = new HashSet<>();

  /** The nodes whose processes have ended on running hosts, which reset their connections. */
  private final Set<NodeId> refusingNodes = new HashSet<>();

  /** The nodes that have rejoined at other addresses, which resets no client's connection. */
  private final Set<NodeId> movedNodes = new HashSet<>();

  /** {@code writers} are the incarnations of {@code nodes} that are known to have written it. */
  FailedOwners(WorkerServices worker, List<NodeId> nodes, List<Incarnation> writers) {
    this.writers = writers;
    this.worker = worker;
    this.nodes = nodes;
  }

  @Override
  public boolean haveRejoined() {
    return nodes.stream()
        .allMatch(
            node -> worker.control().getMember(node) != null && !hasMoved(node) && !isFenced(node));
  }

  @Override
  public boolean isAnySilent() {
    List<NodeId> unresponsiveNodes = listUnresponsiveNodes();
    for (NodeId node : unresponsiveNodes) {
      if (!hasMoved(node) && probedNodes.add(node)) {
        probeNode(Objects.requireNonNull(worker.control().getMember(node)));
      }
    }
    return !unresponsiveNodes.isEmpty();
  }

  @Override
  public List<NodeId> listUnresponsiveNodes() {
    return nodes.stream()
        .filter(node -> (hasMoved(node) || isFenced(node)) && !refusingNodes.contains(node))
        .toList();
  }

  private boolean hasMoved(NodeId node) {
    Member member = worker.control().getMember(node);
    if (member != null && member.hasMoved() && !isOnlyWriterOfItsNode(member)) {
      movedNodes.add(node);
    }
    return movedNodes.contains(node);
  }

  /** Such a member moved before it wrote the log, so no client waits for its former address. */
  private boolean isOnlyWriterOfItsNode(Member member) {
    return writers.stream()
        .filter(writer -> writer.node().equals(member.getNodeId()))
        .distinct()
        .toList()
        .equals(List.of(member.getIncarnation()));
  }

  private boolean isFenced(NodeId node) {
    Member member = worker.control().getMember(node);
    return member != null && member.status() == Member.Status.FENCED;
  }

  private void probeNode(Member member) {
    var listener =
        new EchoProbe.Listener() {
          // A node that answers may still be cut off from its clients.
          @Override
          public void onAnswer(Incarnation responder) {}

          @Override
          public void onClose(boolean isRefused) {
            // TCP keeps an established connection open when a router reports an unreachable host.
            if (isRefused) {
              refusingNodes.add(member.getNodeId());
            }
          }
        };
    EchoProbe probe =
        EchoProbe.start(worker.loop(), worker.network(), member.descriptor().address(), listener);
    worker.loop().schedule(PROBE_TIMEOUT, probe::cancel);
  }
}
