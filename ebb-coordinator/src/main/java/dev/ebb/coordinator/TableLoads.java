package dev.ebb.coordinator;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the tables that are being loaded from the tasks' reports, so that their readers' inputs
 * wait.
 */
final class TableLoads {
  private final Map<TaskId, List<String>> tablesByTask = new TreeMap<>();
  private final Map<TaskId, List<RowRequest>> requestsByTask = new TreeMap<>();

  /** Only these can feed a table from a connector. */
  private final Set<TaskId> unreportedSourceTasks = new HashSet<>();

  private ControlMessage.@Nullable LoadingTables announcement;

  TableLoads(Deployment deployment) {
    deployment.listTasks().stream()
        .filter(task -> deployment.chains().get(task.chain()).isSource())
        .forEach(unreportedSourceTasks::add);
  }

  /** Returns the announcement if {@code report} has changed it. */
  Optional<ControlMessage.LoadingTables> addReport(WorkerReport report) {
    for (TaskReport task : report.tasks()) {
      List<String> tables = task.progress().loadingTables();
      if (task.phase() == TaskReport.Phase.RUNNING && tables != null) {
        tablesByTask.compute(task.task(), (_, _) -> tables.isEmpty() ? null : tables);
        List<RowRequest> requests = task.progress().rowRequests();
        requestsByTask.compute(task.task(), (_, _) -> requests.isEmpty() ? null : requests);
        unreportedSourceTasks.remove(task.task());
      } else if (task.phase() == TaskReport.Phase.STOPPED) {
        unreportedSourceTasks.remove(task.task());
      }
    }
    var current =
        new ControlMessage.LoadingTables(
            listTables(), listLatestRequests(), List.copyOf(tablesByTask.keySet()));
    if (!unreportedSourceTasks.isEmpty() || current.equals(announcement)) {
      return Optional.empty();
    }
    announcement = current;
    return Optional.of(current);
  }

  List<String> describeWaits() {
    return listTables().stream()
        .map(
            name ->
                "lookups wait until table '%s' is loaded; if its connector has stopped, restart it, or run 'ebb sources retire'"
                    .formatted(name))
        .toList();
  }

  /** A load for the latest request to a chain serves all of its tasks. */
  private List<RowRequest> listLatestRequests() {
    var latest = new LinkedHashMap<RowRequest, RowRequest>();
    requestsByTask.values().stream()
        .flatMap(List::stream)
        .forEach(
            request ->
                latest.merge(
                    new RowRequest(request.table(), request.chain(), 0),
                    request,
                    (first, second) -> first.timeMs() < second.timeMs() ? second : first));
    return List.copyOf(latest.values());
  }

  private List<String> listTables() {
    return tablesByTask.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }
}
