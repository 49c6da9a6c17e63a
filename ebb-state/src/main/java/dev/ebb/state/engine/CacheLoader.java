package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.cache.CacheEntry;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.engine.ReadAhead.Window;
import dev.ebb.state.format.BloomFilter;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.KeyHash;
import dev.ebb.state.format.KeyOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Brings entries from a task's runs into its cache. It never waits for the disk or the network. */
final class CacheLoader {
  /** What the objects of a retained value and its key take beside their content. */
  private static final int RETAINED_OVERHEAD_BYTES = 128;

  private final StateServices services;
  private final MemoryManager memory;
  private final TaskCache cache;
  private final RunSet runSet;
  private final BlockFetcher fetcher;
  private final ReadBudget.Account account;
  private final ReadAhead readAhead;
  private final Encoder successor = new Encoder();

  /**
   * The committed values of bulk reads, which the cache may evict before the transaction's retry.
   */
  private Map<Bytes, Optional<Bytes>> retainedValues = new HashMap<>();

  private long retainedBytes;

  CacheLoader(
      StateServices services,
      MemoryManager memory,
      TaskCache cache,
      RunSet runSet,
      BlockFetcher fetcher,
      ReadBudget.Account account) {
    this.services = services;
    this.memory = memory;
    this.cache = cache;
    this.runSet = runSet;
    this.fetcher = fetcher;
    this.account = account;
    readAhead = new ReadAhead(services.loop(), cache, runSet);
  }

  /**
   * Returns a new entry for {@code key}, which is not cached. A miss also fetches up to {@code
   * neighborBytes} of the blocks around it.
   *
   * @throws StateUnavailableException if a block must be fetched first
   */
  long loadEntry(Encoder key, long neighborBytes) {
    services.parallelAccess().checkCacheCapacity();
    memory.enforceBudgetIfGrown();
    long entry =
        tryLoadEntry(
            key,
            fetcher::fetchPage,
            neighborBytes == 0
                ? this::fetchWindow
                : (_, window) -> fetcher.fetchWithNeighbors(window.extent(), neighborBytes));
    if (entry == CacheEntry.NONE) {
      throw StateUnavailableException.READS_PENDING;
    }
    return entry;
  }

  /**
   * Keeps the value of {@code key} available until {@link #releaseRetainedValues}, and passes it to
   * {@code onValue} if there is one. Returns false if a block must be fetched first. Call it
   * between transactions.
   */
  boolean tryRetainEntry(Encoder key, Consumer<Bytes> onValue) {
    memory.enforceBudgetIfGrown();
    long entry = cache.find(key);
    if (entry == CacheEntry.NONE) {
      entry = tryLoadEntry(key, fetcher::fetchPage, this::fetchWindow);
    }
    if (entry == CacheEntry.NONE) {
      return false;
    }
    Optional<Bytes> value = Optional.empty();
    int length = CacheEntry.getValueLength(entry);
    if (length != EntryCursor.TOMBSTONE) {
      byte[] content = new byte[length];
      CacheEntry.readValue(entry, 0, content, length);
      value = Optional.of(Bytes.wrap(content));
    }
    if (retainedValues.put(Bytes.wrap(key.toByteArray()), value) == null) {
      int byteCount = RETAINED_OVERHEAD_BYTES + key.getSize() + Math.max(length, 0);
      retainedBytes += byteCount;
      account.addBytes(byteCount);
    }
    value.ifPresent(onValue);
    return true;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Call it at each commit, which may outdate the retained values. */
  void releaseRetainedValues() {
    if (!retainedValues.isEmpty()) {
      retainedValues = new HashMap<>();
      account.addBytes(-retainedBytes);
      retainedBytes = 0;
    }
  }

  /** Call it once a second. */
  void tick() {
    readAhead.tick();
  }

  /** Starts to load {@code key} unless it is cached. No task waits for that. */
  void preloadEntry(Encoder key) {
    if (!cache.tryMarkHot(key)) {
      memory.enforceBudgetIfGrown();
      tryLoadEntry(key, fetcher::preloadPage, this::preloadWindow);
    }
  }

  /** Call it at the first read of a cached entry, whose address stays valid. */
  void preloadSuccessor(Encoder key) {
    if (readAhead.advanceSequence(key, successor)) {
      tryLoadEntry(successor, fetcher::preloadPage, this::preloadWindow);
    }
  }

  /** Returns {@link CacheEntry#NONE} after passing a read that must wait to a callback. */
  private long tryLoadEntry(
      Encoder key, ObjIntConsumer<Run> onPageMiss, BiConsumer<Encoder, Window> onMiss) {
    Bytes keyBytes = key.asBytes();
    Optional<Bytes> retained = retainedValues.isEmpty() ? null : retainedValues.get(keyBytes);
    if (retained != null) {
      Bytes value = retained.orElse(Bytes.EMPTY);
      return cache.insertClean(
          key, value.array(), 0, retained.isPresent() ? value.length() : EntryCursor.TOMBSTONE);
    }
    long hash = KeyOrder.computeHash(key);
    long filterHash = KeyHash.mix(hash);
    long mask = BloomFilter.computeMask(filterHash);
    List<Run> runs = runSet.getRuns();
    for (int index = runs.size() - 1; index >= 0; index--) {
      Run run = runs.get(index);
      if (!(run.index.isLegacy()
          ? run.resident.probe(keyBytes, hash)
          : run.resident.probe(hash, filterHash, mask))) {
        continue;
      }
      long sortHash = run.index.getSortHash(keyBytes, hash);
      int pageNumber = run.index.findPage(sortHash);
      IndexPage page = fetcher.tryGetPage(run, pageNumber);
      if (page == null) {
        onPageMiss.accept(run, pageNumber);
        return CacheEntry.NONE;
      }
      int block = page.findBlock(sortHash);
      Bytes content = fetcher.getFetchedBlock(run, block);
      if (content == null) {
        Window window = readAhead.chooseWindow(key, hash, new Extent(run, page, block));
        content = tryReadFirstBlock(window);
        if (content == null) {
          onMiss.accept(key, window);
          return CacheEntry.NONE;
        }
      }
      var cursor = new EntryCursor();
      cursor.resetToBlock(content);
      if (cursor.seekKey(key.getArray(), 0, key.getSize())) {
        return cache.insertClean(
            key, cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
      }
      run.resident.wastedReadCount++;
    }
    return cache.insertClean(key, Bytes.EMPTY.array(), 0, EntryCursor.TOMBSTONE);
  }

  /** Reads {@code window} if the page cache holds it. */
  private @Nullable Bytes tryReadFirstBlock(Window window) {
    Extent extent = window.extent();
    if (!extent.isLocal() || fetcher.isFetching(extent.run(), extent.firstBlock())) {
      return null;
    }
    Bytes content = extent.tryRead(services.loop());
    if (content == null) {
      return null;
    }
    readAhead.cacheEntries(window, content);
    return extent.sliceBlock(content, extent.firstBlock());
  }

  private void fetchWindow(Encoder unusedKey, Window window) {
    fetcher.fetchExtent(window.extent(), content -> cacheWindow(window, content));
  }

  private void preloadWindow(Encoder key, Window window) {
    var copy = new Encoder(key.getSize());
    copy.writeRaw(key.getArray(), 0, key.getSize());
    fetcher.preloadExtent(
        window.extent(), content -> cacheWindow(window, content), () -> preloadEntry(copy));
  }

  private void cacheWindow(Window window, Bytes content) {
    readAhead.cacheEntries(window, content);
    memory.enforceBudgetIfGrown();
  }
}
