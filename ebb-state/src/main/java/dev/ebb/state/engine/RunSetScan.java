package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.cache.TaskCache;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.KeyOrder;
import dev.ebb.state.format.KeyOrder.HashedKey;
import dev.ebb.state.format.RunIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Scans a task's cache and runs one <em>page</em> at a time: the lowest keys after the previous
 * page, collected from the newest source to the oldest.
 */
final class RunSetScan implements PrefixScan {
  private static final int MAX_PAGE_KEYS = 16_384;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MAX_EXTENT_BYTES = 256 << 10;

  private final EventLoop loop;
  private final TaskCache cache;
  private final RunSet runSet;
  private final BlockFetcher fetcher;
  private final Bytes prefix;

  /** A tombstone is an empty value, and hides the key in older runs. */
  private final TreeMap<HashedKey, Optional<Bytes>> page = new TreeMap<>();

  private final ArrayDeque<Run> unreadRuns = new ArrayDeque<>();
  private @Nullable HashedKey previousPageEnd;
  private int nextBlock;
  private long pageBytes;
  private boolean isPageOpen;

  /** Whether a key after the page's last one was left to a later page. */
  private boolean isPageFull;

  private boolean isFinished;

  RunSetScan(EventLoop loop, TaskCache cache, RunSet runSet, BlockFetcher fetcher, Bytes prefix) {
    this.loop = loop;
    this.cache = cache;
    this.runSet = runSet;
    this.fetcher = fetcher;
    this.prefix = prefix;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public List<Entry> readEntries() {
    if (!isPageOpen || unreadRuns.stream().anyMatch(run -> run.isReleased)) {
      openPage();
    } else if (unreadRuns.isEmpty()) {
      return closePage();
    } else {
      readExtent(unreadRuns.getFirst());
    }
    return List.of();
  }

  private void openPage() {
    page.clear();
    pageBytes = 0;
    isPageFull = false;
    cache.forEachUnflushedEntry(this::addEntry);
    unreadRuns.clear();
    unreadRuns.addAll(runSet.getRuns().reversed());
    nextBlock = 0;
    isPageOpen = true;
  }

  private List<Entry> closePage() {
    isPageOpen = false;
    isFinished = !isPageFull;
    previousPageEnd = isFinished ? null : page.lastKey();
    var entries = new ArrayList<Entry>();
    page.forEach(
        (key, value) -> value.ifPresent(present -> entries.add(new Entry(key.bytes(), present))));
    page.clear();
    return entries;
  }

  private void readExtent(Run run) {
    Extent extent = findNextExtent(run);
    if (extent == null) {
      unreadRuns.removeFirst();
      nextBlock = 0;
      return;
    }
    Bytes content = extent.isLocal() ? extent.tryRead(loop) : null;
    if (content == null) {
      fetcher.releaseExcessBlocks();
      fetcher.fetchExtent(extent, fetched -> addExtent(extent, fetched));
      throw StateUnavailableException.READS_PENDING;
    }
    addExtent(extent, content);
  }

  /** Returns null if the rest of {@code run} has no key of this page. */
  private @Nullable Extent findNextExtent(Run run) {
    RunIndex index = run.index;
    long firstHash = Long.MIN_VALUE;
    long lastHash = Long.MAX_VALUE;
    if (!index.isLegacy()) {
      firstHash = previousPageEnd == null ? KeyOrder.getMinHash(prefix) : previousPageEnd.hash();
      lastHash = isPageFull ? page.lastKey().hash() : KeyOrder.getMaxHash(prefix);
    }
    int pageNumber = Math.max(index.findPage(firstHash), index.getPageOfBlock(nextBlock));
    if (nextBlock == index.getBlockCount()
        || pageNumber == index.getPageCount()
        || pageNumber > index.findPage(lastHash)) {
      return null;
    }
    IndexPage blocks = fetcher.tryGetPage(run, pageNumber);
    if (blocks == null) {
      fetcher.fetchPage(run, pageNumber);
      throw StateUnavailableException.READS_PENDING;
    }
    nextBlock = Math.max(nextBlock, blocks.findBlock(firstHash));
    int endBlock =
        Math.min(blocks.findBlock(lastHash) + 1, blocks.findEndBlock(nextBlock, MAX_EXTENT_BYTES));
    return nextBlock < endBlock ? new Extent(run, blocks, nextBlock, endBlock) : null;
  }

  private void addExtent(Extent extent, Bytes content) {
    if (!extent.run().equals(unreadRuns.peekFirst()) || extent.firstBlock() != nextBlock) {
      return; // The scan has moved on during the fetch.
    }
    var entry = new EntryCursor();
    for (; nextBlock < extent.endBlock(); nextBlock++) {
      entry.resetToBlock(extent.sliceBlock(content, nextBlock));
      while (entry.advance()) {
        addEntry(entry);
      }
    }
  }

  private void addEntry(EntryCursor entry) {
    if (!KeyOrder.hasPrefix(entry.getKey(), prefix)) {
      return;
    }
    var key = new HashedKey(Bytes.wrap(entry.getKey().toByteArray()));
    if ((previousPageEnd != null && key.compareTo(previousPageEnd) <= 0)
        || (isPageFull && key.compareTo(page.lastKey()) > 0)
        || page.containsKey(key)) {
      return;
    }
    Optional<Bytes> value = Optional.ofNullable(entry.copyValue());
    page.put(key, value);
    pageBytes += getSizeBytes(key, value);
    while (page.size() > MAX_PAGE_KEYS || (pageBytes > MAX_PAGE_BYTES && page.size() > 1)) {
      var last = page.pollLastEntry();
      pageBytes -= getSizeBytes(last.getKey(), last.getValue());
      isPageFull = true;
    }
  }

  private static int getSizeBytes(HashedKey key, Optional<Bytes> value) {
    return key.bytes().length() + value.map(Bytes::length).orElse(0);
  }
}
