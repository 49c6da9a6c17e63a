package dev.ebb.worker.operator;

import dev.ebb.api.Context;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Stage;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.deploy.Edge;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One stage in one task. It queues its inputs and calls user code on each as a transaction: the
 * call's outputs are routed only after it has returned, so that a failed call leaves no trace.
 */
abstract class Operator implements Context<Object> {
  private static final Router[] NO_ROUTERS = {};
  private static final int RECORDS_PER_CLOCK_READ = 32;

  final ChainContext chain;
  final Stage stage;

  /** Covers the records that leave the task from this stage, in the current block. */
  final CRC32C checksum = new CRC32C();

  private final RecordQueue<Edge> inputs = new RecordQueue<>();
  private final RecordQueue<Router[]> emitted = new RecordQueue<>();
  private final Map<String, Router[]> sideRouters = new HashMap<>();
  private Router[] mainRouters = NO_ROUTERS;
  private int nextInputIndex;
  private long callCount;
  private @Nullable RandomGenerator random;

  Operator(ChainContext chain, Stage stage) {
    this.chain = chain;
    this.stage = stage;
  }

  /** Calls the user's function, which may throw anything. */
  abstract void process(@Nullable Object key, Object record);

  /** Prepares for the calls of a batch. It must have no visible effect. */
  void prepareBatch(RecordQueue<Edge> batch) {}

  /** Returns a time before which {@link #fireTimer} has nothing to do. */
  long getWakeupTimeMs() {
    return Long.MAX_VALUE;
  }

  /** Fires one timer that is due in the current block, and returns whether there was one. */
  boolean fireTimer() {
    return false;
  }

  final void addRouter(@Nullable OutputTag<?> tag, Router router) {
    Router[] present = tag == null ? mainRouters : sideRouters.getOrDefault(tag.name(), NO_ROUTERS);
    Router[] extended = Arrays.copyOf(present, present.length + 1);
    extended[present.length] = router;
    if (tag == null) {
      mainRouters = extended;
    } else {
      sideRouters.put(tag.name(), extended);
    }
  }

  final void enqueue(@Nullable Object key, Object record, Edge edge) {
    inputs.add(key, record, edge);
  }

  final void beginBlock() {
    callCount = 0;
    checksum.reset();
  }

  /**
   * Processes the queued records, and returns false if {@code shouldYield} cut that short.
   *
   * @throws StateUnavailableException after undoing the call that needs a remote read
   */
  final boolean drainInputs(BooleanSupplier shouldYield) {
    if (inputs.size() == 0) {
      return true;
    }
    if (nextInputIndex == 0) {
      prepareBatch(inputs);
    }
    while (nextInputIndex < inputs.size()) {
      Object key = inputs.getKey(nextInputIndex);
      Object record = inputs.getRecord(nextInputIndex);
      if (chain.isSpeculative) {
        callSpeculatively(key, record);
      } else {
        call(key, record);
      }
      finishCall(key);
      if (++nextInputIndex % RECORDS_PER_CLOCK_READ == 0 && shouldYield.getAsBoolean()) {
        return false;
      }
    }
    inputs.clear();
    nextInputIndex = 0;
    return true;
  }

  /** Routes what the call emitted, under {@code key}. */
  final void finishCall(@Nullable Object key) {
    for (int index = 0; index < emitted.size(); index++) {
      for (Router router : emitted.getAttribute(index)) {
        router.route(key, emitted.getRecord(index));
      }
    }
    emitted.clear();
    random = null;
    callCount++;
  }

  final void abortCall() {
    chain.state.getStore().rollback();
    emitted.clear();
    random = null;
  }

  @Override
  public final void emit(Object record) {
    emitTo(mainRouters, record);
  }

  @Override
  public final <S> void emit(OutputTag<S> tag, S record) {
    emitTo(sideRouters.getOrDefault(tag.name(), NO_ROUTERS), record);
  }

  @Override
  public final long getTimeMs() {
    return chain.timeMs;
  }

  /** The seed names the call, so a call that is undone and repeated draws the same numbers. */
  @Override
  public final RandomGenerator getRandom() {
    if (random == null) {
      long seed = 0;
      for (long part :
          new long[] {
            chain.timeMs, chain.blockNumber, chain.task.shard(), stage.index(), callCount
          }) {
        seed = new SplittableRandom(seed ^ part).nextLong();
      }
      random = new SplittableRandom(seed);
    }
    return random;
  }

  private void emitTo(Router[] routers, Object record) {
    emitted.add(null, Objects.requireNonNull(record, "the emitted record is null"), routers);
  }

  private void call(@Nullable Object key, Object record) {
    try {
      process(key, record);
      chain.state.getStore().commit();
    } catch (StateUnavailableException e) {
      abortCall();
      // The reads of the batch's later calls then overlap with this one.
      for (int index = nextInputIndex + 1; index < inputs.size(); index++) {
        callSpeculatively(inputs.getKey(index), inputs.getRecord(index));
        abortCall();
      }
      throw e;
    } catch (Exception | AssertionError e) {
      abortCall();
      chain.sendDeadLetter(
          stage, key, record, inputs.getAttribute(nextInputIndex).input().codec(), e, checksum);
    }
  }

  /** Undoes the call's writes, and keeps what it emitted if it returned. */
  private void callSpeculatively(@Nullable Object key, Object record) {
    try {
      process(key, record);
      chain.state.getStore().rollback();
    } catch (StateUnavailableException | Exception | AssertionError e) {
      abortCall(); // Only the real call's outcome counts.
    }
  }
}
