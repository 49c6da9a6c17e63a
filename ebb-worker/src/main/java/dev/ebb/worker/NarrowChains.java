package dev.ebb.worker;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The chains of one worker that also commit halfway between two ticks, which saves their records
 * half an interval. A commit costs the same whatever it holds, so only a chain that at most half of
 * the workers run qualifies. See {@code journal/ticks.md}.
 */
final class NarrowChains implements ControlPlane.Listener {
  private final ControlPlane control;
  private @Nullable Set<Integer> chains;

  NarrowChains(ControlPlane control) {
    this.control = control;
    control.addListener(this);
  }

  Set<Integer> getChains() {
    if (chains == null) {
      chains = findChains();
    }
    return chains;
  }

  @Override
  public void onRoutesChanged(List<Route> routes) {
    chains = null;
  }

  private Set<Integer> findChains() {
    var owners = new HashSet<Incarnation>();
    var ownersByChain = new HashMap<Integer, Set<Incarnation>>();
    for (TaskId task : control.getDeployment().listTasks()) {
      Route route = control.getRoute(task);
      if (route != null) {
        owners.add(route.owner());
        ownersByChain.computeIfAbsent(task.chain(), _ -> new HashSet<>()).add(route.owner());
      }
    }
    ownersByChain
        .values()
        .removeIf(
            hosts ->
                !hosts.contains(control.getSelf().getIncarnation())
                    || 2 * hosts.size() > owners.size());
    Layout layout = control.getDeployment().layout();
    return ownersByChain.keySet().stream()
        .filter(layout::hasPromptInput)
        .collect(Collectors.toSet());
  }
}
