package dev.ebb.coordinator.state;

import dev.ebb.cluster.TaskId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The first entry of one log that each task needs. */
final class NeededIndexes {
  private final Map<TaskId, Long> indexesByTask = new HashMap<>();
  private final SortedMap<Long, Integer> taskCountsByIndex = new TreeMap<>();

  void addRange(TaskId task, long startIndex) {
    long index = Math.min(startIndex, indexesByTask.getOrDefault(task, startIndex));
    removeTask(task);
    indexesByTask.put(task, index);
    taskCountsByIndex.merge(index, 1, Integer::sum);
  }

  void removeTask(TaskId task) {
    Long index = indexesByTask.remove(task);
    if (index != null) {
      taskCountsByIndex.computeIfPresent(index, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  Set<TaskId> getTasks() {
    return indexesByTask.keySet();
  }

  /** Call it only while there is a task. */
  long getFirstIndex() {
    return taskCountsByIndex.firstKey();
  }
}
