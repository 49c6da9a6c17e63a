package dev.ebb.worker.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.runtime.async.CallDispatcher;
import dev.ebb.runtime.operator.CallQueue;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A task moves among three workers while its functions do not return. */
class OverdueCallRegistryTest {
  private static final TaskId TASK = new TaskId(0, 0);
  private static final int CAPACITY = 3;
  private static final Duration STEP = Duration.ofMillis(100);

  private final Simulation simulation = new Simulation(1);
  private final List<Machine> machines =
      IntStream.range(0, 3).mapToObj(index -> simulation.addMachine("worker-" + index)).toList();
  private final List<OverdueCallRegistry> registries =
      IntStream.range(0, 3).mapToObj(this::createRegistry).toList();

  /** A function and a cancellation for each call. */
  private final List<Runnable> actions = new ArrayList<>();

  private int epoch;

  @Test
  void startsNoFurtherCallsAfterMovesUntilTheEarlierOnesHaveReturned() {
    for (int worker : List.of(0, 1, 2, 1, 0, 2)) {
      runTaskOn(worker, 10);
    }
    assertThat(actions).hasSize(2 * CAPACITY);

    actions.getFirst().run();
    runTaskOn(1, 10);
    assertThat(actions).hasSize(2 * (CAPACITY + 1));
  }

  @Test
  void forgetsTheCallsOfAWorkerThatHasEnded() {
    runTaskOn(0, 10);
    machines.getFirst().kill();
    runTaskOn(1, 10);

    assertThat(actions).hasSize(4 * CAPACITY);
  }

  @Test
  void startsCallsAlthoughTheLastOwnerIsSilent() {
    runTaskOn(0, 10);
    machines.getFirst().pause();
    runTaskOn(1, 10);

    assertThat(actions).hasSize(4 * CAPACITY);
  }

  private OverdueCallRegistry createRegistry(int index) {
    Machine machine = machines.get(index);
    return new OverdueCallRegistry(
        machine.getLoop(),
        machine.getNetwork(),
        createIncarnation(index),
        holder -> machines.get(holder.node().value()).getNetwork().getAddress());
  }

  private void runTaskOn(int worker, int stepCount) {
    var route = new Route(TASK, ++epoch, createIncarnation(worker));
    registries.forEach(registry -> registry.recordRoute(route));
    OverdueCallRegistry registry = registries.get(worker);
    var dispatcher = new CallDispatcher(actions::add, () -> {}, registry.getCalls(TASK));
    dispatcher.setQueues(List.of(new EndlessQueue()));
    try (HolderPolls polls = registry.pollHolders(TASK, () -> {})) {
      for (int step = 0; step < stepCount; step++) {
        if (!polls.isAwaitingAnswers()) {
          long nowNanos = machines.get(worker).getLoop().getNanoTime();
          dispatcher.advance(Long.MAX_VALUE, Duration.ofNanos(nowNanos).toMillis());
        }
        simulation.runFor(STEP);
      }
    }
    dispatcher.cancelCalls();
  }

  private static Incarnation createIncarnation(int index) {
    return new Incarnation(new NodeId(index), 1);
  }

  private static final class EndlessQueue implements CallQueue {
    @Override
    public String getStageName() {
      return "call";
    }

    @Override
    public Stage.AsyncMap getOperation() {
      return new Stage.AsyncMap(null, STEP.toMillis(), CAPACITY, null);
    }

    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public long getFirstIndex() {
      return 0;
    }

    @Override
    public long getEndIndex() {
      return Long.MAX_VALUE;
    }

    @Override
    public Request findRequest(long index) {
      return new Request(0, (int) index, 1, CompletableFuture::new);
    }

    @Override
    public Bytes encodeResult(Object result) {
      throw new AssertionError("no call has a result");
    }
  }
}
