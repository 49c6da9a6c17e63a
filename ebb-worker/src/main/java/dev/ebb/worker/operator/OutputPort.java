package dev.ebb.worker.operator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stage's main output or one of its side outputs. It gathers a batch, and then routes it. */
final class OutputPort {
  private final List<Router> routers = new ArrayList<>();
  private @Nullable RecordBatch batch;
  private int capacity;
  private long lastCallNumber = -1;
  private int sizeBeforeLastCall;

  void addRouter(Router router) {
    routers.add(router);
  }

  void add(Object record, int keyIndex, long callNumber) {
    RecordBatch target = batch;
    if (target == null) {
      target = new RecordBatch(capacity);
      batch = target;
    }
    if (callNumber != lastCallNumber) {
      lastCallNumber = callNumber;
      sizeBeforeLastCall = target.size();
    }
    target.add(record, keyIndex);
  }

  /** Drops what the call in progress has added. */
  void undoCall(long callNumber) {
    if (batch != null && callNumber == lastCallNumber) {
      batch.truncate(sizeBeforeLastCall);
    }
  }

  void routeBatch() {
    RecordBatch finished = batch;
    if (finished != null) {
      batch = null;
      lastCallNumber = -1;
      capacity = finished.suggestCapacity();
      for (int index = 0; index < routers.size(); index++) {
        routers.get(index).route(finished, index == routers.size() - 1);
      }
    }
  }
}
