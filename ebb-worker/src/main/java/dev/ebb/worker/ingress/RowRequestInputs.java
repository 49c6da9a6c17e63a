package dev.ebb.worker.ingress;

import dev.ebb.cluster.control.RowRequest;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.ControlInputSource;
import java.util.List;

/**
 * Turns the announced requests for the rows of a task's tables into inputs. A table ignores those
 * that it has served, so a new owner can log them again.
 */
final class RowRequestInputs implements ControlInputSource {
  private final TaskContext task;
  private final BlockExecutor executor;
  private List<RowRequest> loggedRequests = List.of();
  private int loggedVersion;

  RowRequestInputs(TaskContext task, BlockExecutor executor) {
    this.task = task;
    this.executor = executor;
  }

  @Override
  public List<Input> takeInputs(long timeMs) {
    if (!hasInputs()) {
      return List.of();
    }
    loggedRequests = listRequests();
    loggedVersion = executor.getVersion();
    return List.of(new Input.RowsRequested(loggedRequests));
  }

  @Override
  public long getWakeupTimeMs() {
    return hasInputs() ? 0 : Long.MAX_VALUE;
  }

  /** An earlier version of the task may not have known the requesting copy. */
  private boolean hasInputs() {
    List<RowRequest> requests = listRequests();
    return !requests.isEmpty()
        && (executor.getVersion() != loggedVersion || !requests.equals(loggedRequests));
  }

  private List<RowRequest> listRequests() {
    List<RowRequest> announced = task.pipeline().rowRequests().get();
    if (announced.isEmpty()) {
      return announced;
    }
    List<String> stageNames =
        task.pipeline().getLayout().chains().get(task.id().chain()).stageNames();
    return announced.stream().filter(request -> stageNames.contains(request.table())).toList();
  }
}
