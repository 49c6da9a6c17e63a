package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.cache.NativeWords;
import dev.ebb.state.cache.SharedCache;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import dev.ebb.state.storage.AsyncSemaphore;
import dev.ebb.state.storage.Background;
import dev.ebb.state.storage.PeerClient;
import dev.ebb.state.storage.RemoteReader;
import dev.ebb.state.storage.RemoteReader.Purpose;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the index pages and the filters of all open runs, as far as its {@link IndexLimits} allow.
 *
 * <p>A lookup cannot do without its page, so a miss loads that, and CLOCK evicts another. A part of
 * a filter would cost as much to read as the block that it might save, so lookups go on without a
 * missing filter. The filters with the most lookups per byte are kept, and loaded in the
 * background.
 */
final class IndexCache {
  /** A lookup without a filter costs about as much as loading this many bytes of one. */
  private static final int FILTER_BYTES_PER_PROBE = 1024;

  /** Keeps filters of about equal use from replacing each other. */
  private static final int MIN_REPLACEMENT_GAIN = 2;

  private static final Comparator<ResidentIndex> BY_PROBES_PER_BYTE =
      Comparator.comparingDouble(IndexCache::getProbesPerByte);

  private record CachedPage(ResidentIndex owner, int page, int sizeBytes) {}

  private record PageId(Run run, int page) {}

  private final EventLoop loop;
  private final Background background;
  private final RemoteReader remoteReader;
  private final SharedCache cache;
  private final IndexLimits limits;
  private final List<ResidentIndex> indexes = new ArrayList<>();
  private final ArrayDeque<CachedPage> sweepQueue = new ArrayDeque<>();
  private final Map<PageId, List<Consumer<Optional<IndexPage>>>> pageWaiters = new HashMap<>();
  private final AsyncSemaphore filterReadPermits = new AsyncSemaphore(2);
  private long pageBytes;
  private long filterBytes;
  private long closedLookupNanos;
  private long lookupNanos;
  private boolean isLoadingFilter;

  IndexCache(
      EventLoop loop,
      Background background,
      RemoteReader remoteReader,
      SharedCache cache,
      IndexLimits limits) {
    this.loop = loop;
    this.background = background;
    this.remoteReader = remoteReader;
    this.cache = cache;
    this.limits = limits;
  }

  /** Summarizes a stored index. Any thread may call it. */
  RunIndex decodeIndex(Bytes encoded) {
    return new RunIndex(encoded, limits.blocksPerPage());
  }

  /** Caches the stored index of a run that has just been written or opened. */
  void addIndex(ResidentIndex resident, Bytes encoded) {
    indexes.add(resident);
    addFilter(resident, resident.index.extractFilter(encoded));
    for (int page = 0; page < resident.index.getPageCount(); page++) {
      addPage(resident, page, resident.index.extractPage(page, encoded));
    }
  }

  /** Returns a page if this cache or the kernel's page cache holds it. */
  @Nullable IndexPage tryGetPage(Run run, int page) {
    IndexPage content = run.resident.usePage(page);
    if (content != null || !run.isLocal() || run.isReleased) {
      return content;
    }
    // Both attempts are made, since each starts the device's read.
    Bytes hashes = run.tryRead(run.index.getHashesRange(page), loop);
    Bytes ends = run.tryRead(run.index.getEndsRange(page), loop);
    return hashes == null || ends == null
        ? null
        : addPage(run.resident, page, run.index.decodePage(page, hashes, ends));
  }

  /** Later calls {@code callback} with a page, or with nothing once the run is released. */
  void loadPage(
      Run run, int page, @Nullable PeerClient peer, Consumer<Optional<IndexPage>> callback) {
    var id = new PageId(run, page);
    var waiters = pageWaiters.computeIfAbsent(id, _ -> new ArrayList<>());
    waiters.add(callback);
    if (waiters.size() == 1) {
      loop.whenSucceeded(
          readRange(run, run.index.getHashesRange(page), peer)
              .thenCombine(
                  readRange(run, run.index.getEndsRange(page), peer),
                  (hashes, ends) ->
                      hashes.flatMap(
                          first -> ends.map(second -> run.index.decodePage(page, first, second)))),
          content -> {
            if (!run.isReleased) {
              content.ifPresent(present -> addPage(run.resident, page, present));
            }
            Objects.requireNonNull(pageWaiters.remove(id)).forEach(each -> each.accept(content));
          });
    }
  }

  /** Later calls {@code callback} with a filter's words, or with nothing if the run is released. */
  void readFilter(Run run, Consumer<Optional<Bytes>> callback) {
    filterReadPermits.acquire(
        () ->
            loop.whenSucceeded(
                readRange(run, run.index.getFilterRange(), null),
                words -> {
                  callback.accept(words);
                  filterReadPermits.release();
                }));
  }

  /** Frees the indexes of closed runs, and loads the filters that {@code runs} miss most. */
  void tick(Supplier<Stream<Run>> runs) {
    removeClosedIndexes();
    if (!isLoadingFilter && !indexes.stream().allMatch(ResidentIndex::hasFilter)) {
      loadBestFilter(runs);
    }
    indexes.forEach(ResidentIndex::ageProbes);
    lookupNanos = closedLookupNanos + indexes.stream().mapToLong(LookupCosts::getLookupNanos).sum();
  }

  /** Returns the {@link LookupCosts} of all runs that were ever open, as of the last tick. */
  long getLookupNanos() {
    return lookupNanos;
  }

  void close() {
    indexes.forEach(this::removeFilter);
  }

  synchronized long getPageBytes() {
    return pageBytes;
  }

  long getFilterBytes() {
    return filterBytes;
  }

  private static double getProbesPerByte(ResidentIndex resident) {
    return (resident.getRecentProbeCount() + 1.0) / resident.index.getFilterBytes();
  }

  private synchronized void removeClosedIndexes() {
    Set<ResidentIndex> closed =
        indexes.stream().filter(each -> !each.localFile.hasUser()).collect(Collectors.toSet());
    if (!closed.isEmpty()) {
      closed.forEach(this::removeFilter);
      closedLookupNanos += closed.stream().mapToLong(LookupCosts::getLookupNanos).sum();
      indexes.removeAll(closed);
      sweepQueue.stream().filter(cached -> closed.contains(cached.owner)).forEach(this::removePage);
      sweepQueue.removeIf(cached -> closed.contains(cached.owner));
    }
  }

  private synchronized IndexPage addPage(ResidentIndex owner, int page, IndexPage content) {
    if (owner.getPage(page) != null) {
      return content;
    }
    while (pageBytes + content.getSizeBytes() > limits.maxPageBytes() && !sweepQueue.isEmpty()) {
      CachedPage oldest = sweepQueue.remove();
      if (oldest.owner.takeReference(oldest.page)) {
        sweepQueue.add(oldest);
      } else {
        removePage(oldest);
      }
    }
    owner.setPage(page, content);
    pageBytes += content.getSizeBytes();
    sweepQueue.add(new CachedPage(owner, page, content.getSizeBytes()));
    return content;
  }

  private void removePage(CachedPage cached) {
    cached.owner.setPage(cached.page, null);
    pageBytes -= cached.sizeBytes;
  }

  private void addFilter(ResidentIndex resident, Bytes words) {
    if (resident.hasFilter() || words.length() > limits.maxFilterBytes()) {
      return;
    }
    while (filterBytes + words.length() > limits.maxFilterBytes()) {
      removeFilter(
          indexes.stream().filter(ResidentIndex::hasFilter).min(BY_PROBES_PER_BYTE).orElseThrow());
    }
    resident.setFilter(new NativeWords(cache, words));
    filterBytes += words.length();
  }

  private void removeFilter(ResidentIndex resident) {
    if (resident.hasFilter()) {
      resident.setFilter(null);
      filterBytes -= resident.index.getFilterBytes();
    }
  }

  private void loadBestFilter(Supplier<Stream<Run>> runs) {
    Optional<Run> best =
        runs.get()
            .filter(run -> !run.resident.hasFilter())
            .filter(run -> run.index.getFilterBytes() <= limits.maxFilterBytes())
            .max(Comparator.comparing(run -> run.resident, BY_PROBES_PER_BYTE))
            .filter(run -> isWorthLoading(run.resident));
    isLoadingFilter = best.isPresent();
    best.ifPresent(
        run ->
            readFilter(
                run,
                words -> {
                  if (!run.isReleased) {
                    words.ifPresent(present -> addFilter(run.resident, present));
                  }
                  loadBestFilter(runs);
                }));
  }

  private boolean isWorthLoading(ResidentIndex candidate) {
    int byteCount = candidate.index.getFilterBytes();
    double maxReplacedUse = getProbesPerByte(candidate) / MIN_REPLACEMENT_GAIN;
    long keptBytes =
        indexes.stream()
            .filter(each -> each.hasFilter() && getProbesPerByte(each) > maxReplacedUse)
            .mapToLong(each -> each.index.getFilterBytes())
            .sum();
    return candidate.getRecentProbeCount() * FILTER_BYTES_PER_PROBE >= byteCount
        && keptBytes + byteCount <= limits.maxFilterBytes();
  }

  /** Completes on the loop, with nothing if the run is released first. */
  private CompletableFuture<Optional<Bytes>> readRange(
      Run run, RunRange range, @Nullable PeerClient peer) {
    var result = new CompletableFuture<Optional<Bytes>>();
    Runnable readRemotely =
        () ->
            remoteReader.read(
                run.createRequest(range, Purpose.BLOCKING, peer, () -> true), result::complete);
    if (!run.isLocal() || run.isReleased) {
      readRemotely.run();
      return result;
    }
    run.localFile.retain();
    background.run(
        () -> run.read(range),
        content -> {
          run.localFile.release();
          result.complete(Optional.of(content));
        },
        failure -> {
          run.localFile.release();
          ((Run.DamagedRunException) failure).recover(loop);
          readRemotely.run();
        });
    return result;
  }
}
