package dev.ebb.worker;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.Deployment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
      Deployment deployment = control.getDeployment();
      List<Route> routes =
          deployment.listTasks().stream().map(control::getRoute).filter(Objects::nonNull).toList();
      chains = findNarrowChains(routes, control.getSelf().getIncarnation());
      chains.removeIf(chain -> !deployment.layout().hasPromptInput(chain));
    }
    return chains;
  }

  @Override
  public void onRoutesChanged(List<Route> routes) {
    chains = null;
  }

  static Set<Integer> findNarrowChains(List<Route> routes, Incarnation self) {
    var owners = new HashSet<Incarnation>();
    var ownersByChain = new HashMap<Integer, Set<Incarnation>>();
    for (Route route : routes) {
      owners.add(route.owner());
      ownersByChain.computeIfAbsent(route.task().chain(), _ -> new HashSet<>()).add(route.owner());
    }
    ownersByChain
        .values()
        .removeIf(hosts -> !hosts.contains(self) || 2 * hosts.size() > owners.size());
    return new HashSet<>(ownersByChain.keySet());
  }
}
