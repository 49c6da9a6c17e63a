package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.offline.SynchronousTaskStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One key of one stage, in a store that counts its accesses and drops entries on request. */
final class ExpiringTask {
  private final Store store = new Store();
  private TaskState state = new TaskState(store, List.of(), Map.of());
  private BatchKeys keys;
  private StateExpiry expiry;
  private StageState stage;
  private boolean usesQueuedForms;
  private long timeMs = 1_800_000_000_000L;

  ExpiringTask() {
    openStage();
  }

  long getTimeMs() {
    return timeMs;
  }

  /** Returns the reads and writes of entries since the last call. */
  long takeAccessCount() {
    long count = store.accessCount;
    store.accessCount = 0;
    return count;
  }

  /** See {@link QueuedKeyForm}. A change restarts the task. */
  void setQueuedForms(boolean isEnabled) {
    if (isEnabled != usesQueuedForms) {
      usesQueuedForms = isEnabled;
      restart();
    }
  }

  void runCall(Consumer<StageState> call) {
    keys.clear();
    keys.select(keys.add("key"));
    call.accept(stage);
    keys.commit();
    keys.clear();
  }

  void advanceTime(long durationMs, boolean dropsEntries) {
    timeMs += durationMs;
    while (expiry.expireEntries(timeMs) || expiry.expireJoinEntries(timeMs)) {}
    keys.clear();
    expiry.finishBlock();
    if (dropsEntries) {
      store.dropExpiredEntries();
    }
  }

  /** Runs only the blocks that an idle task would, and returns their number. */
  int sleepUntilIdle() {
    int blockCount = 0;
    for (long wakeupMs = timeMs; wakeupMs != Long.MAX_VALUE; blockCount++) {
      advanceTime(Math.max(wakeupMs - timeMs, 0), /* dropsEntries= */ true);
      wakeupMs = Math.min(expiry.getWakeupTimeMs(), expiry.getQueued().getWakeupTimeMs());
    }
    return blockCount;
  }

  /** Keeps only what a checkpoint holds. */
  void restart() {
    expiry.finishBlock();
    state = state.createDetachedView();
    openStage();
  }

  /** Leaves out the clock. */
  Map<String, Long> countEntriesByTable() {
    return store.entries.keySet().stream()
        .map(key -> state.getTableName((int) new Decoder(key).readVarLong()))
        .filter(name -> !ExpiryClock.containsTable(name))
        .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
  }

  @SuppressWarnings("unchecked")
  private void openStage() {
    KeyForm form = new CanonicalKeys(state, (Codec<Object>) (Codec<?>) Codecs.STRING);
    keys = new BatchKeys(state, usesQueuedForms ? new QueuedKeyForm(form) : form);
    expiry = new StateExpiry(state, keys, () -> timeMs, () -> 0);
    expiry.reportTables();
    expiry.loadState();
    stage = new StageState(state, "stage", keys, expiry);
  }

  private static final class Store extends SynchronousTaskStore {
    private final Map<Bytes, byte[]> entries = new HashMap<>();
    private DeadlineReader reader = DeadlineReader.NONE;
    private long expiryTime;
    private long accessCount;

    @Override
    public void setDeadlineReader(DeadlineReader newReader) {
      reader = newReader;
    }

    @Override
    public void advanceExpiryTime(long time) {
      expiryTime = Math.max(expiryTime, time);
    }

    @Override
    public long getStateBytes() {
      return 0;
    }

    @Override
    protected byte @Nullable [] readCommitted(Bytes key) {
      accessCount++;
      return entries.get(key);
    }

    @Override
    protected void writeCommitted(Bytes key, byte @Nullable [] value) {
      accessCount++;
      entries.compute(key, (_, _) -> value);
    }

    @Override
    protected void forEachCommitted(BiConsumer<Bytes, Bytes> consumer) {
      entries.forEach((key, value) -> consumer.accept(key, Bytes.wrap(value)));
    }

    private void dropExpiredEntries() {
      entries.entrySet().removeIf(entry -> hasExpired(entry.getKey(), entry.getValue()));
    }

    private boolean hasExpired(Bytes key, byte[] value) {
      var entry = new Encoder();
      entry.writeRaw(key.array(), key.offset(), key.length());
      entry.writeRaw(value, 0, value.length);
      return reader.getDeadline(entry.getArray(), 0, key.length(), key.length(), value.length)
          <= expiryTime;
    }
  }
}
