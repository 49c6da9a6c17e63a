package dev.ebb.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.task.TaskServices;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboundMigrationTest {
  private final Simulation simulation = new Simulation(0);
  private final Machine target = simulation.addMachine("target");
  private int objectRequestCount;

  @Test
  void stopsLoadingDeletedRunsOnceCancelled() {
    InboundMigration migration = createMigration(new RunFile("tasks/0-0/1-1.run", 8192, 64, 0));
    target.getLoop().execute(migration::start);
    simulation.runUntil(() -> objectRequestCount > 1, Duration.ofMinutes(1));

    target.getLoop().execute(migration::cancel);
    simulation.runFor(Duration.ofMinutes(1));
    int settledRequestCount = objectRequestCount;
    simulation.runFor(Duration.ofMinutes(10));

    assertThat(objectRequestCount).isEqualTo(settledRequestCount);
  }

  /** Has only the services that a migration uses before its handover. Its source is down. */
  private InboundMigration createMigration(RunFile run) {
    EventLoop loop = target.getLoop();
    Network network = target.getNetwork();
    Address source = simulation.addMachine("source").getNetwork().getAddress();
    var worker =
        new WorkerServices(
            new TaskServices(
                loop, null, null, null, null, null, null, null, null, null, null, null, null),
            network,
            null,
            new BackgroundScheduler(loop),
            new StateEngine(
                loop,
                new BackgroundScheduler(loop),
                network,
                target.getDisk("state"),
                createEmptyStore(),
                64 << 20),
            null);
    return new InboundMigration(
        worker,
        new TaskTable(worker, Duration.ofSeconds(10)),
        network.connect(source, MigrationMessage.PROTOCOL, loop, (_, _) -> {}),
        new MigrationMessage.Offer(
            new TaskId(0, 0),
            1,
            new Incarnation(new NodeId(2), 0),
            source,
            new StoredState(List.of(run), List.of()),
            Bytes.EMPTY,
            /* isUrgent= */ false),
        (_, step) -> step.run());
  }

  private ObjectStore createEmptyStore() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              objectRequestCount++;
              throw new NoSuchFileException((String) arguments[0]);
            });
  }
}
