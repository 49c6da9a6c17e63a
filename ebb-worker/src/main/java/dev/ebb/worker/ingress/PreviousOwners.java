package dev.ebb.worker.ingress;

import dev.ebb.cluster.NodeId;
import java.util.List;

/** The failed owners of a task, for which its producers may still be waiting. */
public interface PreviousOwners {
  /** Returns whether all their nodes are members again, at the same IP addresses. */
  boolean haveRejoined();

  /**
   * Returns whether one may have left its clients' connections open. The first call probes them.
   */
  boolean isAnySilent();

  /** Returns the nodes that may be silent, without a probe. */
  List<NodeId> listUnresponsiveNodes();
}
