package dev.ebb.runtime.operator;

import dev.ebb.api.Context;
import dev.ebb.api.LateRecordException;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.call.CallSite;
import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.state.StateUnavailableException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One stage in one task. It calls user code on each record of a batch as a transaction, so that a
 * failed call leaves no trace, and then routes the outputs of the whole batch, or of a part if they
 * are large.
 */
abstract class Operator implements Context<Object>, CallSite {
  private static final int RECORDS_PER_CLOCK_READ = 32;

  final ChainContext chain;
  final Stage stage;
  final StageOutputs outputs;

  /** Covers the records that leave the task from this stage, in the current block. */
  final CRC32C checksum = new CRC32C();

  /** Null unless this stage or a later one uses event time, or is a join. */
  @Nullable StageWatermark watermark;

  private final boolean emitsOrigins;
  private @Nullable RecordBatch inputs;
  private @Nullable RecordBatch finishedInputs;
  private int inputCapacity;
  private @Nullable CallLoop loop;
  private int nextInputIndex;
  private int runEndIndex;
  private int remainingCheckedCalls = RECORDS_PER_CLOCK_READ;
  private int uncheckedCallCount;
  private int keyIndex = BatchKeys.NO_KEY;
  private long callPosition;
  private @Nullable RecordOrigin callOrigin;
  private int storedOriginCount;
  private int callOutputCount;
  private long callNumber;
  private long failureCount;
  private boolean hasMissedInBatch;

  /**
   * While it is false, misses are so rare that only a batch's second one repays {@link
   * #startReads}.
   */
  private boolean hasSpeculationMissed = true;

  private @Nullable RandomGenerator random;
  private @Nullable StageCounters counters;

  Operator(ChainContext chain, Stage stage) {
    this.chain = chain;
    this.stage = stage;
    outputs = new StageOutputs(chain);
    emitsOrigins = chain.originPaths.emitsOrigins(stage);
  }

  /** Returns the loop over the stage's function, which may throw anything. */
  abstract CallLoop createLoop();

  final CallLoop getLoop() {
    if (loop == null) {
      loop = createLoop();
    }
    return loop;
  }

  /** Runs {@code loop}, within whatever the stage's calls need around them. */
  void runLoop(CallLoop loop, RecordBatch batch) {
    loop.runCalls(batch);
  }

  /** Returns false if a call that has returned cannot be undone, and so must not run ahead. */
  boolean canUndoCalls() {
    return true;
  }

  /** Returns whether a call can be repeated once an external value has arrived. */
  boolean canAwaitExternalValues() {
    return true;
  }

  /** See {@link ChainExecutor#offerRowRequests}. */
  void offerRowRequests(List<RowRequest> requests) {}

  /** See {@link ChainExecutor#retainPostponedTimers}. */
  void retainPostponedTimers() {}

  /** Returns whether the stage takes back its {@link HeldRecords}. */
  boolean holdsRecords() {
    return false;
  }

  /** Reads what the stage must know before a new executor makes any call. */
  void loadState() {}

  /** Returns true if it has stored the record at {@code index} for a later call. */
  boolean tryHoldRecord(RecordBatch batch, int index) {
    return false;
  }

  /** Prepares for the calls of a batch. It must have no visible effect. */
  void prepareBatch(RecordBatch batch) {}

  /** Returns a time before which {@link #fireTimers} has nothing to do. */
  long getWakeupTimeMs() {
    return Long.MAX_VALUE;
  }

  /**
   * Fires a batch of the timers that are due in the current block, and routes their outputs. It may
   * stop early, and {@link #continueTimers} then continues that batch.
   *
   * @return false if no timer was due
   */
  boolean fireTimers(BooleanSupplier shouldYield) {
    return false;
  }

  /** Like {@link #fireTimers}, for only those that {@link #getWakeupTimeMs} covers. */
  boolean fireTaskTimeTimers(BooleanSupplier shouldYield) {
    return fireTimers(shouldYield);
  }

  /** Takes a step that must precede all timers of the chain, and returns false if there is none. */
  boolean continueTimers(BooleanSupplier shouldYield) {
    return false;
  }

  /** Returns whether the stage needs a block without inputs. Call it between blocks. */
  boolean hasWorkForNextBlock() {
    return false;
  }

  /** Returns when the first timer was due that waits for a later block, or the largest long. */
  long getPostponedTimeMs() {
    return Long.MAX_VALUE;
  }

  /** Returns whether records or timers wait for a later block, so that the watermark must too. */
  boolean hasPendingOutputs() {
    return getPostponedTimeMs() != Long.MAX_VALUE;
  }

  /** Returns how much of the {@code reached} watermark the stage may pass on. */
  Watermark limitWatermark(Watermark reached) {
    return reached;
  }

  /** Returns the batch to which upstream stages add this one's inputs. */
  final RecordBatch getInputs() {
    if (inputs == null) {
      inputs = new RecordBatch(inputCapacity);
    }
    return inputs;
  }

  /** Returns the batch whose outputs the later stages are processing. */
  final @Nullable RecordBatch findLatestInputs() {
    return inputs != null ? inputs : finishedInputs;
  }

  /** Call it once no record is left in the chain. */
  void releaseFinishedInputs() {
    finishedInputs = null;
  }

  /** Returns about how much of the heap the stage holds for the batch in progress. */
  long estimateHeldBytes(HeldRecordSizes sizes) {
    RecordBatch batch = findLatestInputs();
    long byteCount =
        batch == null ? 0 : sizes.estimateBytes(batch.size(), batch::getRecord, batch::getEdgeId);
    for (OutputPort port : outputs.listPorts()) {
      byteCount += port.estimateHeldBytes(sizes);
    }
    return byteCount;
  }

  /** Adds an upstream stage's outputs, and takes the batch itself if {@code isLastReader}. */
  final void addInputs(RecordBatch batch, Edge edge, boolean isLastReader) {
    if (inputs == null && isLastReader) {
      inputs = batch;
      batch.setEdge(0, edge);
    } else {
      getInputs().addAll(batch, edge);
    }
  }

  final void beginBlock() {
    callNumber = 0;
    outputs.beginBlock();
    checksum.reset();
    counters = null;
  }

  final boolean hasWork() {
    return inputs != null || outputs.mustRoute();
  }

  /**
   * Processes the queued records, and returns false if {@code shouldYield} cut that short. Call it
   * only if {@link #hasWork}. That stays true if the later stages must first take large outputs.
   *
   * @throws StateUnavailableException after undoing the call that needs a remote read
   */
  final boolean drainInputs(BooleanSupplier shouldYield) {
    RecordBatch batch = inputs;
    if (batch == null) {
      outputs.routeRecords();
      return true;
    }
    chain.guard.enterSite(this);
    if (watermark != null) {
      watermark.source.offerRecords();
    }
    outputs.getMainPort().expectCalls(batch.size());
    if (nextInputIndex == 0 && !chain.guard.hasSkips()) {
      prepareBatch(batch);
    }
    while (nextInputIndex < batch.size()) {
      int startIndex = nextInputIndex;
      int maxCount = remainingCheckedCalls > 0 ? 1 : RECORDS_PER_CLOCK_READ - uncheckedCallCount;
      runCalls(batch, Math.min(batch.size(), startIndex + maxCount));
      finishCall();
      if (++nextInputIndex < batch.size() && outputs.routeIfLarge()) {
        return true;
      }
      if (checkYield(nextInputIndex - startIndex, shouldYield)) {
        return false;
      }
    }
    finishedInputs = batch;
    inputs = null;
    hasMissedInBatch = false;
    inputCapacity = batch.suggestCapacity();
    nextInputIndex = 0;
    outputs.routeRecords();
    return true;
  }

  /**
   * A yield may be due to slow calls, of which {@link #RECORDS_PER_CLOCK_READ} would block the loop
   * for seconds. So each of the next calls is checked, until that many have passed without a yield.
   * So is each of the first calls. The count spans batches, since those of slow calls are small.
   */
  final boolean checkYield(int callCount, BooleanSupplier shouldYield) {
    if (remainingCheckedCalls > 0) {
      remainingCheckedCalls--;
    } else if ((uncheckedCallCount += callCount) < RECORDS_PER_CLOCK_READ) {
      return false;
    }
    uncheckedCallCount = 0;
    boolean isYielding = shouldYield.getAsBoolean();
    if (isYielding) {
      remainingCheckedCalls = RECORDS_PER_CLOCK_READ;
    }
    return isYielding;
  }

  /**
   * Starts the call on the next input, and returns its index.
   *
   * @throws RuntimeException if the call must be skipped
   */
  final int beginInputCall(RecordBatch batch) {
    int index = nextInputIndex;
    beginCall(batch.getKeyIndex(index), batch.getPositionOnEdge(index));
    if (emitsOrigins) {
      callOrigin = findInputOrigin(batch, index);
    }
    chain.checkCall(this);
    return index;
  }

  /** Finishes the call and moves to the next input, unless {@link #drainInputs} has work first. */
  final boolean tryAdvance() {
    if (nextInputIndex + 1 >= runEndIndex || outputs.isEstimateDue()) {
      return false;
    }
    finishCall();
    nextInputIndex++;
    return true;
  }

  /** Has the current call undone when it ends, even if its function catches {@code miss}. */
  final void failCall(StateUnavailableException miss) {
    var _ = chain.state.recordMiss(miss);
    runEndIndex = 0;
  }

  final int getKeyIndex() {
    return keyIndex;
  }

  /** Starts a call whose outputs carry the key at {@code newKeyIndex}. */
  final void beginCall(int newKeyIndex, long position) {
    keyIndex = newKeyIndex;
    callPosition = position;
    callOutputCount = 0;
    setCallOrigin(null);
  }

  /** Sets the origin from which those of the current call's outputs derive. */
  final void setCallOrigin(@Nullable RecordOrigin origin) {
    if (emitsOrigins) {
      callOrigin = origin;
      storedOriginCount = 0;
    }
  }

  /** Returns whether what the current call leaves for a later one needs the call's origin. */
  final boolean storesOrigins() {
    return emitsOrigins && !chain.isSpeculative;
  }

  /** Returns the origin of the next timer or merged input. One call's outputs count up from 0. */
  final RecordOrigin deriveStoredOrigin() {
    RecordOrigin parent =
        callOrigin != null
            ? callOrigin
            : RecordOrigin.ofBlock(
                    chain.task.chain(), chain.task.shard(), chain.blockNumber, chain.timeMs)
                .deriveChild(getSiteId())
                .deriveChild(callNumber)
                // A resharding can shift the numbers of a block's calls.
                .deriveChild(
                    keyIndex == BatchKeys.NO_KEY
                        ? 0
                        : chain.hashKey(chain.getKeys().get(keyIndex)));
    return parent.deriveChild(- ++storedOriginCount);
  }

  /** Returns the origin with which the current input must return after it has been held. */
  final @Nullable RecordOrigin findOriginToHold(RecordBatch batch, int index) {
    if (!storesOrigins()) {
      return null;
    }
    RecordOrigin origin = batch.findOrigin(index);
    return origin != null ? origin : deriveStoredOrigin();
  }

  /** Distinguishes the copies of a record that reach the stage on several inputs. */
  final @Nullable RecordOrigin findInputOrigin(RecordBatch batch, int index) {
    RecordOrigin origin = batch.findOrigin(index);
    return origin == null || chain.isSpeculative
        ? null
        : origin.deriveChild(chain.getEdge(batch.getEdgeId(index)).inputIndex());
  }

  /** Returns the position from which those of the current call's outputs derive. */
  final long getCallPosition() {
    return callPosition;
  }

  @Override
  public final Stage getTargetStage() {
    return stage;
  }

  @Override
  public final int getSiteId() {
    return Kind.STAGE.getSiteId(stage.index());
  }

  @Override
  public @Nullable Call describeCall() {
    return describeInput(nextInputIndex);
  }

  @Override
  public final @Nullable Object peekKey() {
    return chain.peekKey(keyIndex);
  }

  final @Nullable Call describeInput(int index) {
    RecordBatch batch = inputs;
    return batch == null || index >= batch.size()
        ? null
        : Call.create(
            this,
            stage.name(),
            chain.formatKey(chain.findKey(batch.getKeyIndex(index))),
            batch.getRecord(index),
            batch.getPositionOnEdge(index));
  }

  @Override
  public final long getCallNumber() {
    return callNumber;
  }

  final void finishCall() {
    callNumber++;
    dropRandom();
  }

  @Override
  public final void abortCall() {
    chain.guard.recordAbort();
    chain.rollback();
    if (counters != null) {
      counters.undoCall(callNumber);
    }
    outputs.undoCall(callNumber);
    dropRandom();
  }

  /** Adds a record of the input topic to the outputs of its source stage. */
  final void addMessage(Message message, long position) {
    outputs.addMessage(message, position, callNumber);
  }

  /** Returns how many of the stage's inputs have become dead letters. */
  final long getFailureCount() {
    return failureCount;
  }

  final void rejectInput(Edge edge, @Nullable Object key, Object record, Throwable cause) {
    countFailure(cause);
    chain.deadLetters.addRecord(edge, key, record, cause, checksum);
  }

  private void countFailure(Throwable cause) {
    failureCount++;
    if (cause instanceof LateRecordException) {
      incrementCounter(LateRecordException.COUNTER_NAME, 1);
    }
  }

  final void rejectInput(DeadLetters.EncodedRecord record, Throwable cause) {
    failureCount++;
    chain.deadLetters.addEncodedRecord(record, cause, checksum);
  }

  final void rejectInput(Bytes undecodable, Throwable cause) {
    failureCount++;
    chain.deadLetters.addMessage(stage, new Message(null, undecodable), cause, checksum);
  }

  @Override
  public final void emit(Object record) {
    addOutput(outputs.getMainPort(), requireRecord(record));
  }

  @Override
  public final <S> void emit(OutputTag<S> tag, S record) {
    OutputPort port = outputs.findSidePort(tag);
    Object checked = requireRecord(record);
    if (port != null) {
      addOutput(port, checked);
    }
  }

  @Override
  public final long getTimeMs() {
    chain.hasUnrepeatableCall = true;
    return chain.timeMs;
  }

  @Override
  public final void incrementCounter(String name, long amount) {
    if (counters == null) {
      counters = new StageCounters();
    }
    counters.incrementCounter(name, amount, callNumber);
  }

  final void collectCounts(Consumer<Counters.Count> target) {
    if (counters != null) {
      counters.collectCounts(stage.name(), target);
    }
  }

  /** The seed names the call, so a call that is undone and repeated draws the same numbers. */
  @Override
  public final RandomGenerator getRandom() {
    if (random == null) {
      chain.hasUnrepeatableCall = true;
      long seed = 0;
      for (long part :
          new long[] {
            chain.timeMs, chain.blockNumber, chain.task.shard(), stage.index(), callNumber
          }) {
        seed = new SplittableRandom(seed ^ part).nextLong();
      }
      random = new SplittableRandom(seed);
    }
    return random;
  }

  private void addOutput(OutputPort port, Object record) {
    long position = RecordPositions.derivePosition(callPosition, callOutputCount);
    outputs.addRecord(port, record, keyIndex, position, callNumber);
    if (callOrigin != null && port.hasReaders()) {
      setOutputOrigin(port, record, callOrigin.deriveChild(callOutputCount));
    }
    callOutputCount++;
  }

  /**
   * A restored cluster can give a keyed or combining stage its inputs in another order. If the
   * stage then emits another record, a service must not take that for a repeat.
   */
  private void setOutputOrigin(OutputPort port, Object record, RecordOrigin origin) {
    if (stage.operation() instanceof Stage.KeyedProcess
        || stage.operation() instanceof Stage.Combine) {
      port.encodeNormalized(record).map(origin::deriveFromContent).ifPresent(port::setLastOrigin);
    } else {
      port.setLastOrigin(origin);
    }
  }

  /** Makes calls up to {@code endIndex} at most. The last one, which may have failed, is open. */
  private void runCalls(RecordBatch batch, int endIndex) {
    runEndIndex = endIndex;
    chain.state.clearMiss();
    try {
      try {
        runLoop(getLoop(), batch);
      } finally {
        chain.state.rethrowMiss();
      }
    } catch (StateUnavailableException e) {
      abortCall();
      if (chain.isSpeculative) {
        hasSpeculationMissed = true;
        chain.hasUnrepeatableCall = true;
      } else {
        if ((hasMissedInBatch || hasSpeculationMissed)
            && canUndoCalls()
            && chain.topology.graph().mayReadAhead()) {
          startReads(batch, nextInputIndex);
        }
        hasMissedInBatch = true;
        throw e;
      }
    } catch (Exception | AssertionError e) {
      abortCall();
      countFailure(e);
      chain.deadLetters.addInput(
          new StageInput(chain, batch, nextInputIndex), chain.findKey(keyIndex), e, checksum);
      chain.output.storeFullChunks();
    } catch (StackOverflowError e) {
      chain.handleOverflow(this, e, () -> runCalls(batch, nextInputIndex + 1));
    } catch (OutOfMemoryError e) {
      if (!chain.isSpeculative || !ReadAhead.isHarmless(e)) {
        outputs.discardRecords(); // The report of the crash needs memory.
      }
      throw e;
    }
  }

  /** Runs the rest of a stalled batch without effect, so that its remote reads overlap. */
  private void startReads(RecordBatch batch, int stalledIndex) {
    hasSpeculationMissed = false;
    chain.isSpeculative = true;
    try {
      ReadAhead.runCalls(
          chain.topology.graph(),
          () -> {
            // The field lets describeCall name a call that cannot be abandoned.
            for (nextInputIndex = stalledIndex + 1;
                nextInputIndex < batch.size();
                nextInputIndex++) {
              runCalls(batch, nextInputIndex + 1);
              abortCall();
            }
          },
          this::abortCall);
      nextInputIndex = stalledIndex;
    } finally {
      chain.isSpeculative = false;
    }
  }

  private void dropRandom() {
    if (random != null) {
      random = null;
    }
  }

  private static Object requireRecord(@Nullable Object record) {
    return Objects.requireNonNull(record, "the emitted record is null");
  }
}
