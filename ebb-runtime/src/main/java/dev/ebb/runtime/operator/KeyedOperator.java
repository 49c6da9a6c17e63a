package dev.ebb.runtime.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.Stage;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.StatePrefetcher;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.graph.StateCheck;
import dev.ebb.runtime.keyed.BatchKeys;
import dev.ebb.runtime.keyed.StageState;
import dev.ebb.runtime.keyed.StageTimers;
import dev.ebb.runtime.keyed.UnreadableKey;
import dev.ebb.runtime.keyed.WakeupQueue;
import dev.ebb.runtime.redrive.FailedTimer;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link KeyedProcessFunction} on records and timers. */
sealed class KeyedOperator extends Operator
    implements KeyedContext<Object, Object>, Stage.SendTimeContext, Stage.WindowTimerContext
    permits EventTimeKeyedOperator {
  /** Checkpoints and migrations wait for a block, so timers catch up only this far in one. */
  private static final int MAX_CATCH_UP_CALLS = 100_000;

  private static final String PROCESSING_TIME_SUFFIX = "/processing-time";

  private final KeyedProcessFunction<Object, Object, Object> function;
  private final boolean hasHints;
  private final boolean usesEventTime;
  private final TaskStore store;
  private final BatchKeys keys;
  private final StageState state;
  private final StageTimers timers;
  private final TimerPositions timerPositions;
  private final TimerOrigins timerOrigins;

  /** Null until the stage has called {@link #setProcessingTimeTimer}. */
  private @Nullable StageTimers processingTimeTimers;

  /** The timers to which {@link #wakeups} belong. */
  private StageTimers firingTimers;

  private List<StageTimers.Wakeup> wakeups = List.of();
  private int nextWakeupIndex;

  /** Whether the current wakeup has fired the one timer that it names, and so has no other. */
  private boolean hasFiredNamedTimer;

  private long firingTimeMs;
  private int prefetchIndex = -1;
  private boolean prefetchesOwnEntries;

  KeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage);
    function = process.function();
    hasHints = overridesPrefetchState(function);
    usesEventTime = stage.usesEventTime();

    store = chain.state.getStore();
    keys = chain.getKeys();
    state =
        new StageState(
            chain.state,
            stage.name(),
            keys,
            Objects.requireNonNull(chain.expiry),
            StateCheck.createCheck(chain.topology.layout(), stage));
    timers = new StageTimers(chain.state, stage.name(), keys);
    timers.enableBuffer();

    timerPositions = new TimerPositions(chain, stage);
    timerOrigins = new TimerOrigins(chain.state, stage.name(), keys);
    firingTimers = timers;
    if (WakeupQueue.hasTables(chain.state, stage.name() + PROCESSING_TIME_SUFFIX)) {
      openProcessingTimeTimers();
    }
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.createKeyed(this, function);
  }

  @Override
  void runLoop(CallLoop loop, RecordBatch batch) {
    flushLargeTimerBuffers();
    resetCallLimits();
    loop.runCalls(batch);
    if (!chain.isSpeculative) {
      keys.commit();
    }
  }

  @Override
  long estimateHeldBytes(HeldRecordSizes sizes) {
    return super.estimateHeldBytes(sizes)
        + timers.getBufferedBytes()
        + (processingTimeTimers == null ? 0 : processingTimeTimers.getBufferedBytes());
  }

  private void flushLargeTimerBuffers() {
    if (!chain.isSpeculative) {
      timers.flushBufferIfLarge();
      if (processingTimeTimers != null) {
        processingTimeTimers.flushBufferIfLarge();
      }
    }
  }

  /** Precedes the function's call on a record. */
  final void selectKey(int keyIndex) {
    keys.select(keyIndex);
    if (chain.upgrade != null) {
      chain.upgrade.checkKey(getKey());
    }
  }

  /** Follows the function's call on a record, if that has returned. */
  final void commitCall() {
    if (chain.state.needsCommit() || chain.isSpeculative) {
      endTransaction();
      resetCallLimits();
    } else {
      keys.commitOverwrites();
    }
  }

  /** A call that needs no full commit has used none of these limits. */
  private void resetCallLimits() {
    timerPositions.beginCall();
    chain.state.getLimits().beginCall(!chain.guard.isRepeatingBlock());
  }

  private void endTransaction() {
    chain.state.rethrowMiss();
    if (chain.isSpeculative) {
      if (chain.isTracingKeys() && chain.topology.graph().feedsKeySelector(stage)) {
        traceTimers(timers, stage.name(), function::onTimer);
        traceTimers(
            processingTimeTimers,
            stage.name() + PROCESSING_TIME_SUFFIX,
            function::onProcessingTimeTimer);
      }
      keys.rollback();
    } else {
      keys.commit();
    }
  }

  /** Fires the current key's first timers early, within a call that is undone. */
  private void traceTimers(
      @Nullable StageTimers source, String queueName, BiConsumer<Long, KeyedOperator> callback) {
    TracedTimers traced = chain.tracedTimers;
    try {
      for (int count = 0; source != null && traced != null; count++) {
        OptionalLong timeMs = source.takeFirstTimer();
        if (timeMs.isEmpty() || !traced.admitTimer(queueName, count, timeMs.getAsLong())) {
          break;
        }
        callback.accept(timeMs.getAsLong(), this);
      }
    } catch (Exception | AssertionError _) {
      // A correct function may reject a timer that is not due.
    }
    chain.state.rethrowMiss();
  }

  @Override
  void prepareBatch(RecordBatch batch) {
    try {
      timers.prefetchAdditions(batch.size(), batch::getKeyIndex);
      prefetchesOwnEntries = state.selectOwnEntries(batch.size());
      if (hasHints || prefetchesOwnEntries) {
        getLoop().runHints(batch);
      }
    } catch (Exception | AssertionError | StackOverflowError ignored) {
      // A hint must not change the outcome. If the record is at fault, its call fails too.
    }
    prefetchIndex = -1;
    store.runPrefetches();
  }

  /** Precedes the function's hint for the record at {@code index}. */
  final StatePrefetcher beginHint(RecordBatch batch, int index) {
    keys.select(batch.getKeyIndex(index));
    prefetchIndex = index;
    return state;
  }

  final void finishHint() {
    if (prefetchesOwnEntries) {
      state.prefetchOwnEntries();
    }
  }

  @Override
  public @Nullable Call describeCall() {
    if (nextWakeupIndex < wakeups.size()) {
      return Call.create(
          this, stage.name(), chain.formatKey(keys.get(nextWakeupIndex)), null, getCallPosition());
    }
    return prefetchIndex < 0 ? super.describeCall() : describeInput(prefetchIndex);
  }

  @Override
  long getWakeupTimeMs() {
    return Math.min(
        usesEventTime ? Long.MAX_VALUE : timers.getEarliestDueTimeMs(),
        processingTimeTimers == null
            ? Long.MAX_VALUE
            : processingTimeTimers.getEarliestDueTimeMs());
  }

  @Override
  boolean continueTimers(BooleanSupplier shouldYield) {
    if (isFiringTimers()) {
      return fireTimers(firingTimers, shouldYield);
    }
    return (!usesEventTime && releaseDeferredTimers())
        || (processingTimeTimers != null
            && releaseDeferredTimers(processingTimeTimers, chain.timeMs));
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    return fireTimers(timers, shouldYield) || fireProcessingTimeTimers(shouldYield);
  }

  final boolean fireProcessingTimeTimers(BooleanSupplier shouldYield) {
    return processingTimeTimers != null && fireTimers(processingTimeTimers, shouldYield);
  }

  private boolean fireTimers(StageTimers source, BooleanSupplier shouldYield) {
    try {
      if (wakeups.isEmpty() && !takeDueWakeups(source)) {
        return false;
      }
      chain.guard.enterSite(this);
      while (nextWakeupIndex < wakeups.size()) {
        flushLargeTimerBuffers();
        try {
          fireNextTimer();
        } catch (StackOverflowError e) {
          chain.handleOverflow(this, e, this::fireNextTimer);
        }
        if (outputs.routeIfLarge() || checkYield(1, shouldYield)) {
          return true;
        }
      }
    } catch (StateUnavailableException e) {
      abortCall();
      throw e;
    }
    wakeups = List.of();
    outputs.routeRecords();
    return true;
  }

  @Override
  public Object getKey() {
    return keys.getCurrent();
  }

  @Override
  public <V> ValueState<V> getState(ValueState.Descriptor<V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <M, V> MapState<M, V> getState(MapState.Descriptor<M, V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <M, V> SortedMapState<M, V> getState(SortedMapState.Descriptor<M, V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <V> ListState<V> getState(ListState.Descriptor<V> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public <M> BlobState<M> getState(BlobState.Descriptor<M> descriptor) {
    return state.getHandle(descriptor);
  }

  @Override
  public Stage.RecordTimes getRecordTimes() {
    return chain.sendTimes.getTime();
  }

  @Override
  public long getConfirmedTimeMs() {
    // A speculative call has loaded no watermark.
    return chain.isSpeculative ? chain.timeMs : Objects.requireNonNull(watermark).getExpiryTimeMs();
  }

  @Override
  public boolean hasUsedMap(String stateName) {
    // An earlier release may have left it under another name.
    return chain.upgrade != null || state.hasMap(stateName);
  }

  @Override
  public void setTimer(long timeMs) {
    storeTimerOrigin(timeMs, /* isProcessingTime= */ false);
    if (mustDeferTimer(timeMs)) {
      timers.addDeferred(timeMs, getReachedTimeMs());
    } else {
      timers.add(timeMs);
      if (timeMs <= chain.timeMs && !usesEventTime && !chain.isSpeculative) {
        timerPositions.addImmediateTimer(getKey(), timeMs, getCallPosition());
      }
    }
  }

  @Override
  public void deleteTimer(long timeMs) {
    timers.remove(timeMs);
    timerOrigins.removeOrigin(timeMs, /* isProcessingTime= */ false);
  }

  @Override
  public void shareTimer(long timeMs) {
    storeTimerOrigin(timeMs, /* isProcessingTime= */ false);
  }

  @Override
  public void moveTimer(long fromMs, long toMs) {
    timers.remove(fromMs);
    RecordOrigin origin = timerOrigins.takeOrigin(fromMs, /* isProcessingTime= */ false);
    if (origin != null) {
      timerOrigins.addOrigin(toMs, /* isProcessingTime= */ false, origin);
    }
  }

  @Override
  public void setProcessingTimeTimer(long timeMs) {
    storeTimerOrigin(timeMs, /* isProcessingTime= */ true);
    StageTimers target = openProcessingTimeTimers();
    // Timers of both kinds could otherwise set each other without end.
    if (isFiringTimers()
        && timeMs <= chain.timeMs
        && (!isFiringProcessingTimeTimers() || timeMs <= firingTimeMs || hasReachedCallLimit())) {
      target.addDeferred(timeMs, chain.timeMs);
      return;
    }
    target.add(timeMs);
    if (timeMs <= chain.timeMs && !chain.isSpeculative) {
      timerPositions.addImmediateTimer(getKey(), ~timeMs, getCallPosition());
    }
  }

  @Override
  public void deleteProcessingTimeTimer(long timeMs) {
    if (processingTimeTimers != null) {
      processingTimeTimers.remove(timeMs);
      timerOrigins.removeOrigin(timeMs, /* isProcessingTime= */ true);
    }
  }

  /**
   * A record in flight sets its timer for another time in a restored cluster, so that time does not
   * count. A timer's successor needs it, or a periodic one would repeat the old cluster's keys.
   */
  private void storeTimerOrigin(long timeMs, boolean isProcessingTime) {
    if (storesOrigins()) {
      RecordOrigin origin = deriveStoredOrigin();
      timerOrigins.addOrigin(
          timeMs, isProcessingTime, isFiringTimers() ? origin.deriveChild(timeMs) : origin);
    }
  }

  /** Sets a timer again whose call has failed. Call it between calls. */
  final void restoreTimer(Object key, long timeMs, boolean isProcessingTime) {
    keys.select(keys.add(key));
    try {
      (isProcessingTime ? openProcessingTimeTimers() : timers).add(timeMs);
    } catch (RuntimeException | StateUnavailableException e) {
      keys.rollback();
      throw e;
    }
    keys.commit();
  }

  long getTimerClockMs() {
    return chain.timerClockMs;
  }

  /** Returns the time through which all timers are due by the end of the batch. */
  long getReachedTimeMs() {
    return chain.timeMs;
  }

  /** Returns whether the overdue timers that timers set wait for the next block. */
  boolean mustDeferSuccessors() {
    return hasReachedCallLimit();
  }

  private boolean hasReachedCallLimit() {
    return getCallNumber() >= MAX_CATCH_UP_CALLS;
  }

  private boolean isFiringTimers() {
    return !wakeups.isEmpty();
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isFiringProcessingTimeTimers() {
    return firingTimers != timers;
  }

  private StageTimers openProcessingTimeTimers() {
    if (processingTimeTimers == null) {
      processingTimeTimers =
          new StageTimers(chain.state, stage.name() + PROCESSING_TIME_SUFFIX, keys);
      processingTimeTimers.enableBuffer();
    }
    return processingTimeTimers;
  }

  final long findEarliestDueTimeMs() {
    return timers.findEarliestDueTimeMs();
  }

  final boolean releaseDeferredTimers() {
    return releaseDeferredTimers(timers, getReachedTimeMs());
  }

  private boolean releaseDeferredTimers(StageTimers source, long nowMs) {
    try {
      return source.releaseDeferredTimers(nowMs);
    } catch (StateUnavailableException e) {
      keys.rollback();
      throw e;
    }
  }

  /** A timer that sets one for no later a time would otherwise keep its block from ending. */
  private boolean mustDeferTimer(long timeMs) {
    return isFiringTimers()
        && !isFiringProcessingTimeTimers()
        && timeMs <= getReachedTimeMs()
        && (timeMs <= firingTimeMs || mustDeferSuccessors());
  }

  private static boolean overridesPrefetchState(KeyedProcessFunction<?, ?, ?> function) {
    return Arrays.stream(function.getClass().getMethods())
        .anyMatch(
            method ->
                method.getName().equals("prefetchState")
                    && method.getDeclaringClass() != KeyedProcessFunction.class);
  }

  private boolean takeDueWakeups(StageTimers source) {
    firingTimers = source;
    List<StageTimers.Wakeup> due =
        source.takeDueWakeups(
            isFiringProcessingTimeTimers() ? chain.timerClockMs : getTimerClockMs());
    if (due.isEmpty()) {
      return false;
    }
    keys.commit();
    wakeups = due;
    nextWakeupIndex = 0;
    keys.clear(); // Timers fire only when no record is left in the chain.
    due.forEach(wakeup -> keys.add(wakeup.key()));
    prefetchTimers();
    return true;
  }

  private void prefetchTimers() {
    boolean hasOwnEntries = state.selectOwnEntries(wakeups.size());
    try {
      for (int index = 0; index < wakeups.size(); index++) {
        keys.select(index);
        firingTimers.prefetchTimer(wakeups.get(index));
        if (hasOwnEntries) {
          state.prefetchOwnEntries();
        }
      }
    } catch (Exception | AssertionError | StackOverflowError ignored) {
      // If a key's codec is at fault, its timer fails too.
    }
    store.runPrefetches();
  }

  private void fireNextTimer() {
    keys.select(nextWakeupIndex);
    StageTimers.Wakeup wakeup = wakeups.get(nextWakeupIndex);
    OptionalLong timeMs =
        hasFiredNamedTimer ? OptionalLong.empty() : firingTimers.takeTimer(wakeup);
    if (timeMs.isPresent()) {
      runTimer(timeMs.getAsLong());
    } else {
      nextWakeupIndex++;
    }
    keys.commit();
    hasFiredNamedTimer = timeMs.isPresent() && wakeup.overflowTimeMs() != null;
    finishCall();
  }

  private void runTimer(long timeMs) {
    firingTimeMs = timeMs;
    boolean isProcessingTime = isFiringProcessingTimeTimers();
    // The complement separates the positions of both kinds.
    beginCall(
        nextWakeupIndex, timerPositions.getPosition(getKey(), isProcessingTime ? ~timeMs : timeMs));
    setCallOrigin(timerOrigins.takeOrigin(timeMs, isProcessingTime));
    try {
      chain.checkCall(this);
      if (getKey() instanceof UnreadableKey key) {
        throw key.failure();
      }
      if (chain.upgrade != null) {
        chain.upgrade.checkKey(getKey());
      }
      chain.state.clearMiss();
      resetCallLimits();
      try {
        if (isProcessingTime) {
          function.onProcessingTimeTimer(timeMs, this);
        } else {
          function.onTimer(timeMs, this);
        }
      } finally {
        chain.state.rethrowMiss();
      }
    } catch (Exception | AssertionError e) {
      abortCall();
      keys.select(nextWakeupIndex);
      firingTimers.remove(timeMs);
      timerOrigins.removeOrigin(timeMs, isProcessingTime);
      if (function instanceof Stage.WindowProvider windows
          && !isProcessingTime
          && !(getKey() instanceof UnreadableKey)) {
        windows.skipWindow(timeMs, this);
      }
      String input = isProcessingTime ? FailedTimer.PROCESSING_TIME_INPUT : FailedTimer.INPUT;
      chain.deadLetters.addTimer(stage, input, getKey(), timeMs, e, checksum);
    }
  }
}
