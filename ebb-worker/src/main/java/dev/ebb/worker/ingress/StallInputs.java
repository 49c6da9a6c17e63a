package dev.ebb.worker.ingress;

import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.ControlInputSource;
import java.util.List;

/** Turns the ways in which a task has held its producers back into inputs. */
record StallInputs(TaskContext task, BlockExecutor executor, Ingress ingress, StallTracker stalls)
    implements ControlInputSource {
  @Override
  public List<Input> takeInputs(long timeMs) {
    recordAvailability(timeMs);
    if (executor.tracksProducers()) {
      ingress.recordDelays();
      ingress.getForwardedProducers().reportStalls(stalls::recordForwarderStall);
      stalls.recordMisdirectedProducers();
      stalls.recordSilentOwners();
    }
    IngressStall stall = stalls.takeStall();
    return stall != null && executor.tracksProducers()
        ? List.of(new Input.IngressStalled(stall))
        : List.of();
  }

  @Override
  public long getWakeupTimeMs() {
    return executor.tracksProducers() && stalls.hasUnloggedDisconnection() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public void tick(long timeMs) {
    if (task.lifecycle().isServing()) {
      recordAvailability(timeMs);
    }
  }

  @Override
  public boolean needsTicks() {
    return executor.tracksProducers() && !stalls.wasAvailable();
  }

  private void recordAvailability(long timeMs) {
    stalls.recordStart(task.inbox().getBlockTimeMs(), timeMs);
    stalls.recordAvailability(
        timeMs, ingress.canAdmitBatch(), task.worker().clients().isIsolated());
  }
}
