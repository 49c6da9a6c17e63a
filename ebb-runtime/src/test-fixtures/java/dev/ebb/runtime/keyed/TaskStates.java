package dev.ebb.runtime.keyed;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.StateEngine;
import java.util.List;
import java.util.Map;

/** Opens real stores on a simulated machine. */
public final class TaskStates {
  private TaskStates() {}

  public static TaskState openEmptyState() {
    var simulation = new Simulation(0);
    Machine machine = simulation.addMachine("worker");
    var engine =
        new StateEngine(
            machine.getLoop(),
            new BackgroundScheduler(machine.getLoop()),
            machine.getNetwork(),
            machine.getDisk("state"),
            simulation.getObjectStore(),
            64 << 20);
    TaskStore store = simulation.await(engine.open(new TaskId(0, 0), 1, List.of(), null));
    store.activate();
    return new TaskState(store, List.of(), Map.of());
  }
}
