package dev.ebb.worker.input;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Defers the inputs of the tasks that are being handed over to this worker. Their senders learn the
 * new route together with this worker, and after a refusal they would back off as from an overload.
 */
public final class ArrivingTasks implements AutoCloseable {
  /** All inputs keep their order, so those of other tasks wait too. */
  private static final Duration MAX_DEFERRAL = Duration.ofMillis(50);

  private record DeferredInput(Predicate<TaskId> isTarget, Runnable delivery) {}

  private final EventLoop loop;
  private final Set<TaskId> tasks = new HashSet<>();
  private final ArrayDeque<DeferredInput> inputs = new ArrayDeque<>();
  private Cancellable timer = () -> {};

  public ArrivingTasks(EventLoop loop) {
    this.loop = loop;
  }

  /** Call it when this worker claims {@code task}. */
  public void addTask(TaskId task) {
    tasks.add(task);
  }

  /** Call it when {@code task} serves, or its claim has failed. It delivers no input itself. */
  public void removeTask(TaskId task) {
    if (tasks.remove(task) && !inputs.isEmpty()) {
      loop.execute(this::deliverDeferredInputs);
    }
  }

  /** Runs {@code delivery} after all earlier ones, once no arriving task {@code isTarget}. */
  public void deliverInput(Predicate<TaskId> isTarget, Runnable delivery) {
    if (inputs.isEmpty() && !isArriving(isTarget)) {
      delivery.run();
      return;
    }
    if (inputs.isEmpty()) {
      timer = loop.schedule(MAX_DEFERRAL, this::endDeferral);
    }
    inputs.add(new DeferredInput(isTarget, delivery));
  }

  @Override
  public void close() {
    timer.cancel();
    inputs.clear();
  }

  private boolean isArriving(Predicate<TaskId> isTarget) {
    return !tasks.isEmpty() && tasks.stream().anyMatch(isTarget);
  }

  /** A task that takes this long is recovering, and refuses its inputs like any other such task. */
  private void endDeferral() {
    inputs.forEach(input -> tasks.removeIf(input.isTarget));
    deliverDeferredInputs();
  }

  private void deliverDeferredInputs() {
    while (!inputs.isEmpty() && !isArriving(inputs.getFirst().isTarget)) {
      DeferredInput input = inputs.removeFirst();
      if (inputs.isEmpty()) {
        timer.cancel();
      }
      input.delivery.run();
    }
  }
}
