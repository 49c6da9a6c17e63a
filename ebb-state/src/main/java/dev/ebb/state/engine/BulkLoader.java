package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.BulkRead;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.KeyOrder.HashedKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the entries of {@link BulkRead}s in waves of overlapping fetches, while their transaction
 * waits. It goes in the runs' order, so it needs each block once.
 */
final class BulkLoader {
  /** Bounds the time of one step on the loop. */
  private static final int MAX_WAVE_KEYS = 2048;

  /** The first read of a wait is the one that blocks the task. Further ones are speculative. */
  private static final int MAX_SPECULATIVE_KEYS = 8192;

  /** Bounds what a wait loads in vain. A transaction that needs more misses again. */
  private static final long MAX_BYTES_PER_WAIT = 32 << 20;

  private record Request(HashedKey key, @Nullable UnaryOperator<Bytes> referencedKeys) {}

  private final CacheLoader loader;
  private final BlockFetcher fetcher;
  private final ReadBudget.Account account;
  private final Consumer<Runnable> scheduler;
  private ArrayDeque<Request> requests = new ArrayDeque<>();
  private List<Request> unsortedRequests = new ArrayList<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private final Encoder key = new Encoder();
  private long admittedKeyCount;
  private long maxRetainedBytes;

  /** Creates a loader whose steps {@code scheduler} runs later, between transactions. */
  BulkLoader(
      CacheLoader loader,
      BlockFetcher fetcher,
      ReadBudget.Account account,
      Consumer<Runnable> scheduler) {
    this.loader = loader;
    this.fetcher = fetcher;
    this.account = account;
    this.scheduler = scheduler;
  }

  void addRead(BulkRead read) {
    boolean isFirst = admittedKeyCount == 0;
    if (read.keyCount() == 0
        || (!isFirst && admittedKeyCount + read.keyCount() > MAX_SPECULATIVE_KEYS)) {
      return;
    }
    admittedKeyCount += read.keyCount();
    IntStream.range(0, read.keyCount())
        .mapToObj(read.keysByIndex())
        .forEach(bytes -> addRequest(bytes, read.referencedKeys()));
    if (isFirst) {
      maxRetainedBytes = loader.getRetainedBytes() + MAX_BYTES_PER_WAIT;
      scheduler.accept(this::runWave);
    }
  }

  /** Runs {@code action} once all reads are loaded, which may be at once. */
  void whenIdle(Runnable action) {
    if (isIdle()) {
      action.run();
    } else {
      waiters.add(action);
    }
  }

  boolean isIdle() {
    return admittedKeyCount == 0;
  }

  private void addRequest(Bytes bytes, @Nullable UnaryOperator<Bytes> referencedKeys) {
    if (bytes.length() <= TaskStore.MAX_KEY_BYTES) {
      unsortedRequests.add(new Request(new HashedKey(bytes), referencedKeys));
    }
  }

  private void runWave() {
    if (loader.getRetainedBytes() > maxRetainedBytes) {
      requests.clear();
      unsortedRequests.clear();
    }
    if (requests.isEmpty()) {
      unsortedRequests.sort((first, second) -> first.key.compareTo(second.key));
      requests.addAll(unsortedRequests);
      unsortedRequests.clear();
    }
    if (requests.isEmpty()) {
      admittedKeyCount = 0;
      requests = new ArrayDeque<>(); // Their arrays never shrink.
      unsortedRequests = new ArrayList<>();
      waiters.forEach(scheduler);
      waiters.clear();
      return;
    }
    account.startLoad(/* byteCount= */ 0, this::loadWave);
  }

  private void loadWave() {
    fetcher.renewFetchBudget();
    int waveSize = Math.min(requests.size(), MAX_WAVE_KEYS);
    var missed = new ArrayDeque<Request>();
    for (int index = 0; index < waveSize; index++) {
      Request request = requests.removeFirst();
      if (loader.getRetainedBytes() <= maxRetainedBytes
          && !(account.hasRoom(0) && tryLoadRequest(request))) {
        missed.push(request);
      }
    }
    missed.forEach(requests::addFirst);
    if (missed.size() < waveSize) { // Otherwise a key may need all the blocks fetched so far.
      fetcher.releaseExcessBlocks();
    }
    account.finishLoad(/* byteCount= */ 0);
    fetcher.whenIdle(() -> scheduler.accept(this::runWave));
  }

  private boolean tryLoadRequest(Request request) {
    Bytes bytes = request.key.bytes();
    key.clear();
    key.writeRaw(bytes.array(), bytes.offset(), bytes.length());
    return loader.tryRetainEntry(
        key,
        value -> {
          if (request.referencedKeys != null) {
            addRequest(Objects.requireNonNull(request.referencedKeys).apply(value), null);
          }
        });
  }
}
