package dev.ebb.state.engine;

import dev.ebb.state.StoredState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;

/**
 * A store's <em>base</em>, which is its last committed checkpoint, and its flushes since. Merges
 * mix those with older runs, but a seed and a standby's rebase need them apart.
 */
final class FlushHistory {
  private record Capture(StoredState state, long flushNumber) {}

  private final ArrayDeque<FlushOutput> outputs = new ArrayDeque<>();
  private final ArrayDeque<Capture> captures = new ArrayDeque<>();
  private StoredState base;
  private long lastNumber;
  private long lastNumberInBase;
  private long lastReleasedNumber;
  private boolean isClosed;

  FlushHistory(StoredState base) {
    this.base = base;
  }

  StoredState getBase() {
    return base;
  }

  /** Returns the number of the latest flush, or 0. */
  long getLastNumber() {
    return lastNumber;
  }

  /** Returns whether no flush since the base has been released. */
  boolean isComplete() {
    return !isClosed && lastReleasedNumber <= lastNumberInBase;
  }

  /** Returns the flushes since the base, oldest first. */
  List<FlushOutput> listOutputs() {
    return List.copyOf(outputs);
  }

  /** Returns the runs written since the base, oldest first. */
  List<Run> listRuns() {
    return outputs.stream()
        .map(FlushOutput::getRuns)
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .toList();
  }

  long sumFlushedBytes() {
    return outputs.stream().mapToLong(output -> output.byteCount).sum();
  }

  FlushOutput addFlush(long byteCount) {
    var output = new FlushOutput(++lastNumber, byteCount);
    output.retain();
    outputs.add(output);
    return output;
  }

  /**
   * Records that {@code state} contains the flushes up to {@code flushNumber}, and no later one.
   */
  void addCapture(StoredState state, long flushNumber) {
    captures.add(new Capture(state, flushNumber));
  }

  /** Makes a captured checkpoint the base. */
  void confirmCapture(StoredState state) {
    while (!captures.isEmpty()) {
      Capture capture = captures.remove();
      if (capture.state.equals(state)) {
        setBase(state, capture.flushNumber);
        return;
      }
    }
    throw new IllegalArgumentException("the store has captured no checkpoint " + state);
  }

  /** Sets a base that contains at least the flushes up to {@code flushNumber}. */
  void setBase(StoredState state, long flushNumber) {
    base = state;
    lastNumberInBase = Math.max(lastNumberInBase, flushNumber);
    while (!outputs.isEmpty() && outputs.element().number <= flushNumber) {
      outputs.element().isSuperseded = true;
      outputs.remove().release();
    }
  }

  /** Lets the files be deleted, which makes the history incomplete until a later base. */
  void releaseOutputs() {
    lastReleasedNumber = lastNumber;
    outputs.forEach(FlushOutput::release);
    outputs.clear();
  }

  void close() {
    isClosed = true;
    releaseOutputs();
  }
}
