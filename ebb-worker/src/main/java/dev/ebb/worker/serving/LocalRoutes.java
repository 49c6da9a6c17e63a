package dev.ebb.worker.serving;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reports the route changes that give a task to one worker, or take one from it. */
final class LocalRoutes implements ControlPlane.Listener {
  private final Incarnation self;
  private final Set<TaskId> tasks = new HashSet<>();
  private final Runnable onChange;

  LocalRoutes(ControlPlane control, Runnable onChange) {
    this.onChange = onChange;
    self = control.getSelf().getIncarnation();
    for (TaskId task : control.getDeployment().listTasks()) {
      Route route = control.getRoute(task);
      if (route != null && route.owner().equals(self)) {
        tasks.add(task);
      }
    }
  }

  @Override
  public void onRoutesChanged(List<Route> routes) {
    routes.forEach(this::applyRoute);
  }

  private void applyRoute(Route route) {
    if (route.owner().equals(self) ? tasks.add(route.task()) : tasks.remove(route.task())) {
      onChange.run();
    }
  }
}
