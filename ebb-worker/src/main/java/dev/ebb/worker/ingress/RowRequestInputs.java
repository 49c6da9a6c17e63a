package dev.ebb.worker.ingress;

import dev.ebb.cluster.control.RowRequest;
import dev.ebb.worker.context.TaskServices;
import dev.ebb.worker.format.Input;
import java.util.List;

/**
 * Turns the announced requests for the rows of a task's tables into inputs. A table ignores those
 * that it has served, so a new owner can log them again.
 */
public final class RowRequestInputs {
  private final TaskServices services;
  private final int chain;
  private List<RowRequest> loggedRequests = List.of();
  private int loggedVersion;

  public RowRequestInputs(TaskServices services, int chain) {
    this.services = services;
    this.chain = chain;
  }

  /** An earlier {@code version} of the task may not have known the requesting copy. */
  public boolean hasInputs(int version) {
    List<RowRequest> requests = listRequests();
    return !requests.isEmpty() && (version != loggedVersion || !requests.equals(loggedRequests));
  }

  public List<Input> takeInputs(int version) {
    if (!hasInputs(version)) {
      return List.of();
    }
    loggedRequests = listRequests();
    loggedVersion = version;
    return List.of(new Input.RowsRequested(loggedRequests));
  }

  private List<RowRequest> listRequests() {
    List<RowRequest> announced = services.rowRequests().get();
    if (announced.isEmpty()) {
      return announced;
    }
    List<String> stageNames = services.versions().getLayout().chains().get(chain).stageNames();
    return announced.stream().filter(request -> stageNames.contains(request.table())).toList();
  }
}
