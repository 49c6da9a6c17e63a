package dev.ebb.worker.external;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.runtime.operator.ExternalValueSource;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.external.ExternalValueStore.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** The external values that a worker has read. Its tasks share one request per key. */
public final class ExternalValueCache implements ExternalValueSource {
  /** A decision that never changes, and so may be copied to other workers. */
  public record KnownValue(String key, long absentUntilMs, Bytes value) {}

  /** Malformed records can name any number of absent values. */
  private static final int MAX_ENTRY_COUNT = 10_000;

  private final EventLoop loop;
  private final ExternalValueStore store;
  private final boolean mayFetch;
  private final CheckScheduler scheduler;
  private final Map<String, Entry> entriesByKey = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Entry>> loadsByKey = new HashMap<>();
  private final Map<String, ValueMonitor> monitorsByKey = new ConcurrentHashMap<>();
  private final Set<String> knownKeys = new HashSet<>();
  private final Set<String> loadedKeys = new HashSet<>();
  private final List<KnownValue> knownValues = new ArrayList<>();

  /** Unless {@code mayFetch}, it calls no service, and a value that is not stored is absent. */
  public ExternalValueCache(
      EventLoop loop, ObjectStore objects, boolean mayFetch, IntSupplier workerCount) {
    this.loop = loop;
    this.mayFetch = mayFetch;
    scheduler = new CheckScheduler(loop, workerCount);
    store = new ExternalValueStore(objects, mayFetch);
  }

  public TaskExternalValues createTaskView() {
    return new TaskExternalValues(loop, this);
  }

  /** Returns a view of the values that exist, which only grows at its end. Use it on the loop. */
  public List<KnownValue> getKnownValues() {
    return Collections.unmodifiableList(knownValues);
  }

  /** Takes a value that this worker or another one has read from the store. */
  public void addKnownValue(KnownValue known) {
    if (knownKeys.add(known.key)) {
      knownValues.add(known);
      entriesByKey.put(known.key, new Entry(known.absentUntilMs, known.value));
    }
  }

  /** Starts no load, which suits speculative calls. Any thread may call it. */
  @Override
  public Optional<Bytes> findValue(ExternalValue value, long timeMs) {
    Entry entry = getEntry(value.getKey());
    if (!entry.decidesTime(timeMs)) {
      throw StateUnavailableException.READS_PENDING;
    }
    return entry.findValue(timeMs);
  }

  /** Starts no check either. */
  @Override
  public List<Bytes> findHistory(ReplaceableValue value, long timeMs) {
    return findValue(value, timeMs)
        .map(first -> getMonitor(value.getKey(), first).getHistory())
        .orElse(List.of());
  }

  Entry getEntry(String key) {
    return entriesByKey.getOrDefault(key, Entry.UNDECIDED);
  }

  /** Returns whether the value has come from the store, and not from another worker. */
  boolean hasLoaded(String key) {
    return loadedKeys.contains(key);
  }

  boolean mayFetch() {
    return mayFetch;
  }

  /** {@code first} is the value that is stored for {@code key}. Any thread may call it. */
  ValueMonitor getMonitor(String key, Bytes first) {
    return monitorsByKey.computeIfAbsent(
        key, _ -> new ValueMonitor(loop, this, store, scheduler, key, first));
  }

  /** A load that was already running may not decide {@code timeMs}. */
  CompletableFuture<Entry> loadEntry(ExternalValue value, long timeMs, boolean isAbandoned) {
    CompletableFuture<Entry> running = loadsByKey.get(value.getKey());
    if (running != null) {
      return running;
    }
    CompletableFuture<Entry> load =
        loop.offload(
            () -> {
              Entry entry = store.decideEntry(value, timeMs, isAbandoned);
              if (entriesByKey.size() >= MAX_ENTRY_COUNT) {
                entriesByKey.values().removeIf(each -> each.value() == null);
              }
              entriesByKey.merge(
                  value.getKey(), entry, (old, loaded) -> old.value() != null ? old : loaded);
              return entry;
            });
    loadsByKey.put(value.getKey(), load);
    loop.whenComplete(
        load,
        entry -> {
          loadsByKey.remove(value.getKey());
          if (entry.value() != null) {
            loadedKeys.add(value.getKey());
            addKnownValue(new KnownValue(value.getKey(), entry.absentUntilMs(), entry.value()));
          }
        },
        _ -> loadsByKey.remove(value.getKey()));
    return load;
  }
}
