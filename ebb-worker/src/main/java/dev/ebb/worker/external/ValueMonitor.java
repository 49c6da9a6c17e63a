package dev.ebb.worker.external;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.deploy.ContentStore;
import dev.ebb.worker.external.ExternalValueCache.KnownValue;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's history of one {@link ReplaceableValue}, which it compares with the service while the
 * value is in use. Each replacement is stored under its index before any call sees it, so all
 * workers' histories are prefixes of one list, and a length identifies what a block has seen.
 */
final class ValueMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ValueMonitor.class);

  /** A use of a value whose last check is older starts another. */
  private static final long REFRESH_AGE_NANOS = Duration.ofMillis(500).toNanos();

  /** If the last check is older still, the use waits for the new one. */
  private static final long STALE_AGE_NANOS = 2 * REFRESH_AGE_NANOS;

  /** Leaves most of the latency limit, if a service is slow. */
  private static final Duration MAX_WAIT = Duration.ofMillis(100);

  /** For a value from the store, which no worker may have checked since the cluster's start. */
  private static final Duration MAX_FIRST_WAIT = Duration.ofSeconds(1);

  private static final Duration STORE_RETRY_DELAY = Duration.ofSeconds(1);

  /** Bounds the history of a URL behind which two services alternate. */
  private static final int MAX_HISTORY_SIZE = 100;

  private final EventLoop loop;
  private final ExternalValueCache cache;
  private final ExternalValueStore store;
  private final CheckScheduler scheduler;
  private final String key;
  private final long keyHash;

  private volatile List<Bytes> history;

  /** When the last check has ended, also if it has failed. */
  private volatile long checkNanos;

  /** From the request of a check until its end. */
  private volatile boolean isChecking;

  /** Completes when tasks need not wait for the requested check any longer. */
  private volatile CompletableFuture<Void> waitEnd = CompletableFuture.completedFuture(null);

  /** The write of a replacement that the service has reported, until the store has it. */
  private volatile @Nullable CompletableFuture<?> pendingWrite;

  private boolean hasBeenChecked;
  private boolean hasReadStore;

  ValueMonitor(
      EventLoop loop,
      ExternalValueCache cache,
      ExternalValueStore store,
      CheckScheduler scheduler,
      String key,
      Bytes first) {
    this.loop = loop;
    this.cache = cache;
    this.store = store;
    this.scheduler = scheduler;
    this.key = key;
    String hash = ContentStore.computeHash(key.getBytes(StandardCharsets.UTF_8));
    keyHash = HexFormat.fromHexDigitsToLong(hash, 0, 2 * Long.BYTES);
    history = List.of(first);
    checkNanos = loop.getNanoTime() - STALE_AGE_NANOS;
  }

  long getKeyHash() {
    return keyHash;
  }

  /** Any thread may call it. */
  List<Bytes> getHistory() {
    return history;
  }

  boolean isOutdated() {
    return pendingWrite != null;
  }

  /**
   * Returns null if the caller must await {@link #awaitCheck}. Any thread may call it.
   *
   * @param hasWaited whether the caller has done so for its block, which then must not starve
   */
  @Nullable List<Bytes> findCurrentHistory(ReplaceableValue value, boolean hasWaited) {
    long ageNanos = loop.getNanoTime() - checkNanos;
    boolean needsCheck = isChecking ? !waitEnd.isDone() : ageNanos >= STALE_AGE_NANOS;
    if (isOutdated() || (needsCheck && !hasWaited)) {
      return null;
    }
    if (!isChecking && ageNanos >= REFRESH_AGE_NANOS) {
      loop.execute(() -> requestCheck(value, Duration.ZERO));
    }
    return history;
  }

  /** Completes when the caller should look again, and fails if the store refuses a replacement. */
  CompletableFuture<?> awaitCheck(ReplaceableValue value) {
    CompletableFuture<?> write = pendingWrite;
    if (write != null) {
      return write;
    }
    requestCheck(value, !hasBeenChecked && cache.hasLoaded(key) ? MAX_FIRST_WAIT : MAX_WAIT);
    return waitEnd;
  }

  /** Extends the history to {@code size}, which an earlier run of a block has seen. */
  CompletableFuture<?> loadHistory(int size) {
    adoptKnownValues();
    return history.size() >= size
        ? CompletableFuture.completedFuture(null)
        : readStore()
            .thenRun(
                () -> {
                  if (history.size() < size) {
                    throw new IllegalStateException("the store lacks a replacement of " + key);
                  }
                });
  }

  private void requestCheck(ReplaceableValue value, Duration maxWait) {
    if (isChecking || loop.getNanoTime() - checkNanos < REFRESH_AGE_NANOS) {
      return;
    }
    adoptKnownValues();
    // Another worker may have found a replacement, which the service cannot repeat while it is
    // down.
    CompletableFuture<?> read =
        hasReadStore ? CompletableFuture.completedFuture(null) : readStore();
    CompletableFuture<Void> answered = scheduler.submitCheck(() -> runCheck(value, read), maxWait);
    waitEnd = maxWait.isZero() ? CompletableFuture.completedFuture(null) : answered;
    isChecking = true;
    hasBeenChecked = true;
  }

  private CompletableFuture<?> runCheck(ReplaceableValue value, CompletableFuture<?> read) {
    List<Bytes> checked = history;
    var ended = new CompletableFuture<Void>();
    Runnable finish =
        () -> {
          finishCheck();
          ended.complete(null);
        };
    loop.whenComplete(
        loop.offload(() -> value.fetchReplacement(checked.getLast())),
        replacement -> {
          if (replacement.isPresent() && checked.size() < MAX_HISTORY_SIZE) {
            LOG.warn("The service has replaced the external value {}", key);
            storeReplacement(checked.size(), replacement.get());
            ended.complete(null);
          } else {
            finish.run();
          }
        },
        failure -> {
          LOG.debug("Cannot check the external value {}", key, failure);
          loop.whenComplete(read, _ -> finish.run(), _ -> finish.run());
        });
    return ended;
  }

  private void storeReplacement(int index, Bytes replacement) {
    var write = new CompletableFuture<Void>();
    pendingWrite = write;
    loop.whenComplete(
        loop.offload(() -> store.addReplacement(key, index, replacement)),
        stored -> {
          addReplacements(index, stored);
          pendingWrite = null;
          finishCheck();
          if (!history.getLast().equals(replacement)) {
            // Another worker's answer may be older or newer.
            checkNanos = loop.getNanoTime() - STALE_AGE_NANOS;
          }
          write.complete(null);
        },
        failure -> {
          write.completeExceptionally(failure);
          loop.schedule(STORE_RETRY_DELAY, () -> storeReplacement(index, replacement));
        });
  }

  private void finishCheck() {
    checkNanos = loop.getNanoTime();
    isChecking = false;
  }

  private CompletableFuture<?> readStore() {
    int firstIndex = history.size();
    return loop.offload(() -> store.listReplacements(key, firstIndex))
        .thenAcceptAsync(
            stored -> {
              hasReadStore = true;
              addReplacements(firstIndex, stored);
            },
            loop);
  }

  private void addReplacements(int firstIndex, List<Bytes> replacements) {
    for (int offset = 0; offset < replacements.size(); offset++) {
      cache.addKnownValue(
          new KnownValue(
              ExternalValueStore.getReplacementKey(key, firstIndex + offset),
              Long.MIN_VALUE,
              replacements.get(offset)));
    }
    adoptKnownValues();
  }

  /** The cache also has the replacements that the owners of this worker's standbys have sent. */
  private void adoptKnownValues() {
    var extended = new ArrayList<>(history);
    for (Bytes next = findKnownValue(extended.size());
        next != null;
        next = findKnownValue(extended.size())) {
      extended.add(next);
    }
    if (extended.size() > history.size()) {
      history = List.copyOf(extended);
    }
  }

  private @Nullable Bytes findKnownValue(int index) {
    return cache.getEntry(ExternalValueStore.getReplacementKey(key, index)).value();
  }
}
