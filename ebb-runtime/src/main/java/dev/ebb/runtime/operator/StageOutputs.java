package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.runtime.keyed.BatchKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ports of one stage. They are routed together at the end of a batch, or earlier if they are
 * large. That decision depends only on the records, so a replay repeats it.
 */
final class StageOutputs {
  /** A stage holds at most this fraction of what its block may send. */
  private static final double MAX_UNROUTED_SHARE = 0.25;

  private static final int RECORDS_PER_ESTIMATE = 8;
  private static final int SMALL_RECORDS_PER_ESTIMATE = 32;

  /** Records are small if this many more would stay within the share. */
  private static final long SMALL_RECORD_MARGIN = 4 * SMALL_RECORDS_PER_ESTIMATE;

  private final ChainContext chain;
  private final OutputLimit limit;

  /** The main port, and then those of the side outputs in the order of their first readers. */
  private final List<OutputPort> ports = new ArrayList<>();

  private final OutputPort mainPort;
  private final Map<String, OutputPort> sidePorts = new HashMap<>();
  private int unroutedCount;
  private int nextEstimateCount = RECORDS_PER_ESTIMATE;
  private boolean mustRoute;
  private @Nullable Runnable observer;

  StageOutputs(ChainContext chain) {
    this.chain = chain;
    limit = new OutputLimit(chain);
    mainPort = createPort();
  }

  void addPartitioner(@Nullable OutputTag<?> tag, Partitioner partitioner) {
    (tag == null ? mainPort : sidePorts.computeIfAbsent(tag.name(), _ -> createPort()))
        .addPartitioner(partitioner);
  }

  List<OutputPort> listPorts() {
    return ports;
  }

  OutputPort getMainPort() {
    return mainPort;
  }

  /** Returns null if no stage reads that side output. */
  @Nullable OutputPort findSidePort(OutputTag<?> tag) {
    return sidePorts.get(tag.name());
  }

  void beginBlock() {
    limit.resetCount();
    ports.forEach(OutputPort::beginBlock);
  }

  /** Adds an output of the call {@code callNumber}, or throws if that call must fail. */
  void addRecord(OutputPort port, Object record, int keyIndex, long position, long callNumber) {
    port.checkRecord(record);
    unroutedCount++;
    int recordCount = port.add(record, keyIndex, position, callNumber);
    if (recordCount > OutputLimit.UNMEASURED_RECORD_COUNT) {
      limit.addRecord(record, port, callNumber, recordCount);
    }
  }

  /** Adds a record of the input topic to the outputs of its source stage. */
  void addMessage(Message message, long position, long callNumber) {
    mainPort.add(message, BatchKeys.NO_KEY, position, callNumber);
    routeAtNextDrain();
  }

  void undoCall(long callNumber) {
    limit.resetCount();
    unroutedCount = 0;
    for (OutputPort port : ports) {
      port.undoCall(callNumber);
      unroutedCount += port.size();
    }
  }

  /** Frees the records without allocating. */
  void discardRecords() {
    for (int index = 0; index < ports.size(); index++) {
      ports.get(index).discardBatch();
    }
  }

  /** Has outputs that came from outside a call routed when it is this stage's turn. */
  void routeAtNextDrain() {
    mustRoute = true;
  }

  boolean mustRoute() {
    return mustRoute;
  }

  /** Runs {@code newObserver} before each batch is routed. */
  void observeBatches(@Nullable Runnable newObserver) {
    observer = newObserver;
  }

  /** Returns whether {@link #routeIfLarge} must precede the next call. */
  boolean isEstimateDue() {
    return unroutedCount >= nextEstimateCount;
  }

  /** Routes the outputs of the finished calls if they are large, and returns whether it has. */
  boolean routeIfLarge() {
    if (!isEstimateDue() || !isLarge()) {
      return false;
    }
    routeRecords();
    return true;
  }

  void routeRecords() {
    mustRoute = false;
    unroutedCount = 0;
    nextEstimateCount = RECORDS_PER_ESTIMATE;
    if (observer != null) {
      observer.run();
    }
    ports.forEach(OutputPort::routeBatch);
  }

  /** Also schedules the next estimate. */
  private boolean isLarge() {
    nextEstimateCount = unroutedCount + RECORDS_PER_ESTIMATE;
    long byteCount = 0;
    for (int index = 0; index < ports.size(); index++) {
      byteCount += ports.get(index).estimateBatchBytes();
    }
    double maxBytes = MAX_UNROUTED_SHARE * chain.output.getMaxBlockBytes();
    if (byteCount * (unroutedCount + SMALL_RECORD_MARGIN) < maxBytes * unroutedCount) {
      nextEstimateCount =
          (unroutedCount / SMALL_RECORDS_PER_ESTIMATE + 1) * SMALL_RECORDS_PER_ESTIMATE;
    }
    return byteCount >= maxBytes;
  }

  private OutputPort createPort() {
    ports.add(new OutputPort(chain));
    return ports.getLast();
  }
}
