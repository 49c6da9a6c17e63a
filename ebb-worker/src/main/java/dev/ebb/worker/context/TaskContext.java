package dev.ebb.worker.context;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputPositions;
import dev.ebb.worker.input.InputSpill;
import dev.ebb.worker.input.StoredProducers;
import dev.ebb.worker.memory.BufferLimits;
import dev.ebb.worker.memory.TaskQueues;
import dev.ebb.worker.output.Outbox;
import dev.ebb.worker.trace.TaskTracer;
import java.util.function.BooleanSupplier;

/**
 * The data that all steps of one task share.
 *
 * @param onUnblocked runs when a wait for the outbox, the store or another task has ended
 * @param onBudgetReleased runs when a task whose step a budget has refused may ask again
 */
public record TaskContext(
    TaskId id,
    WorkerResources worker,
    PipelineContext pipeline,
    TaskLifecycle lifecycle,
    TaskSleep sleep,
    TaskState state,
    InputPositions positions,
    Inbox inbox,
    InputSpill spill,
    Outbox outbox,
    TaskQueues queues,
    TaskTracer tracer,
    CallGuard callGuard,
    Signal onUnblocked,
    Signal onBudgetReleased) {

  public static TaskContext restore(
      TaskId id,
      WorkerResources worker,
      PipelineContext pipeline,
      TaskStore store,
      TaskSnapshot snapshot) {
    BufferLimits limits = worker.limits();
    var lifecycle = new TaskLifecycle(id);
    var onUnblocked = new Signal();
    var onBudgetReleased = new Signal();
    var state = new TaskState(store, snapshot.tableNames(), snapshot.stateSchemas());
    state.joinBudget(limits.getNameBudget());
    state.getLimits().setMaxCallBytes(limits.getMaxCallBytes());
    var positions = new InputPositions(snapshot, new StoredProducers(state));
    positions.getProducers().setMaxResidentCount(limits.getResidentProducerCount());
    var inbox = new Inbox(snapshot, state);
    var spill =
        new InputSpill(inbox, store, InputSpill.MAX_BYTES, limits::getInboxBytes, onUnblocked);
    var outbox =
        new Outbox(
            worker.loop(),
            id,
            pipeline.getLayout(),
            snapshot,
            worker.isSingleMachine(),
            limits::getOutboxBytes,
            worker.onChannelReady(),
            onUnblocked);
    BooleanSupplier countsInbox = () -> lifecycle.isServing() && !spill.isHalted();
    var queues = new TaskQueues(limits, id.chain(), inbox, outbox, countsInbox, onBudgetReleased);
    return new TaskContext(
        id,
        worker,
        pipeline,
        lifecycle,
        new TaskSleep(),
        state,
        positions,
        inbox,
        spill,
        outbox,
        queues,
        worker.tracer().createTaskTracer(id),
        new CallGuard(worker.loop()::runOnLargeStack),
        onUnblocked,
        onBudgetReleased);
  }

  public EventLoop loop() {
    return worker.loop();
  }

  public TaskStore store() {
    return state.getStore();
  }

  public boolean isSource() {
    return pipeline.getLayout().chains().get(id.chain()).isSource();
  }

  /** Moves spilled blocks back to the heap, unless the store must stay as its last cut has it. */
  public void loadSpilledBlocks() {
    if (!lifecycle.isFrozen() && !lifecycle.isClosed()) {
      spill.loadBlocks();
    }
  }
}
