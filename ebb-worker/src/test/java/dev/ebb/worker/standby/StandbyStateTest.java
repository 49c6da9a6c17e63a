package dev.ebb.worker.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.ownership.Checkpoint;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandbyStateTest implements StandbyState.Listener {
  private static final Checkpoint DELETED_CHECKPOINT =
      new Checkpoint(
          "deleted",
          new StoredState(List.of(new RunFile("tasks/0-0/1-1.run", 8192, 64, 0)), List.of()));

  private final Simulation simulation = new Simulation(0);
  private final Machine holder = simulation.addMachine("holder");
  private final StandbyState state = createState();
  private int objectRequestCount;
  private boolean isOpen;

  @BeforeEach
  void startToLoadDeletedRuns() {
    holder.getLoop().execute(state::openStore);
    simulation.runUntil(() -> objectRequestCount > 1, Duration.ofMinutes(1));
  }

  @Test
  void stopsLoadingOnceClosed() {
    holder.getLoop().execute(state::close);
    simulation.runFor(Duration.ofMinutes(1));
    int settledRequestCount = objectRequestCount;
    simulation.runFor(Duration.ofMinutes(10));

    assertThat(objectRequestCount).isEqualTo(settledRequestCount);
  }

  @Test
  void opensTheCheckpointThatHasReplacedItsBase() {
    var next = new Checkpoint("next", new StoredState(List.of(), List.of()));
    holder.getLoop().execute(() -> state.addUploadedCheckpoint(0, next));
    holder.getLoop().execute(state::commitCheckpoint);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(isOpen).isTrue();
  }

  @Override
  public void onOpened() {
    isOpen = true;
  }

  @Override
  public void onLost(String reason) {
    throw new AssertionError(reason);
  }

  /** The owner is down. */
  private StandbyState createState() {
    EventLoop loop = holder.getLoop();
    var scheduler = new BackgroundScheduler(loop);
    var engine =
        new StateEngine(
            loop,
            scheduler,
            holder.getNetwork(),
            holder.getDisk("state"),
            createEmptyStore(),
            64 << 20);
    Address owner = simulation.addMachine("owner").getNetwork().getAddress();
    return new StandbyState(
        loop,
        engine,
        new TaskId(0, 0),
        owner,
        DELETED_CHECKPOINT,
        scheduler.getTransfers().createTransfer(Urgency.STANDBY),
        this);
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
