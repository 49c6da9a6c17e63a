package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;

/** What acquiring a task or giving one up needs, beyond what running it needs. */
public record WorkerServices(
    WorkerResources resources,
    PipelineContext pipeline,
    Network network,
    ControlPlane control,
    BackgroundScheduler background,
    StateEngine stateEngine,
    CheckpointStore checkpointStore) {
  public EventLoop loop() {
    return resources.loop();
  }

  public Incarnation getIncarnation() {
    return control.getSelf().getIncarnation();
  }
}
