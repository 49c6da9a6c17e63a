package dev.ebb.peers.common;

import dev.ebb.api.Stage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Pre-aggregates records before a shuffle. It is empty at each checkpoint, so it has no state. */
final class Combiner {
  private final Stage.Combine operation;
  private final Consumer<Object> output;
  private final Map<Object, Object> recordsByGroup = new HashMap<>();
  private long deadlineMs;

  Combiner(Stage.Combine operation, Consumer<Object> output) {
    this.operation = operation;
    this.output = output;
  }

  void addRecord(Object record) {
    recordsByGroup.merge(operation.groupSelector().apply(record), record, operation.merger());
  }

  void flushIfDue(long nowMs) {
    if (nowMs >= deadlineMs) {
      deadlineMs = nowMs + operation.maxDelay().toMillis();
      flush();
    }
  }

  void flush() {
    recordsByGroup.values().forEach(output);
    recordsByGroup.clear();
  }
}
