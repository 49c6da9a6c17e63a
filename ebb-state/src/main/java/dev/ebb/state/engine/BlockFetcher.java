package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.format.IndexPage;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.storage.RemoteReader.Purpose;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fetches the blocks of one task that cannot be read at once, from the disk or remotely. */
final class BlockFetcher {
  private static final int MAX_IDLE_TICK_COUNT = 10;
  private static final int MAX_PRELOAD_COUNT = 256;
  private static final int MAX_ACTIONS_PER_PRELOAD = 16;

  private static final int MAX_NEIGHBOR_EXTENT_BYTES = 256 << 10;

  /** Bounds what a transaction fetches in vain. */
  private static final int MAX_UNREAD_NEIGHBOR_BYTES = 32 << 20;

  private record BlockId(Run run, int block) {}

  private record PageId(Run run, int page) {}

  private record FetchedBlock(Bytes content, long lastUseTick) {}

  /** A read in progress. {@code preloads} run while its blocks are available. */
  private record Fetch(Extent extent, Consumer<Bytes> onContent, List<Runnable> preloads) {}

  private final StateServices services;
  private final RunSet runSet;
  private final ReadBudget.Account account;
  private final Consumer<Run> onRemoteRead;
  private final Set<BlockId> awaitedBlocks = new HashSet<>();
  private final Set<PageId> awaitedPages = new HashSet<>();
  private final Map<BlockId, Fetch> fetchesByBlock = new HashMap<>();
  private final List<Runnable> waiters = new ArrayList<>();

  /**
   * Least recently used first. Blocks are kept apart from the cache, and the limit applies only
   * after progress, so a transaction that is retried finds every block that it has asked for.
   */
  private final LinkedHashMap<BlockId, FetchedBlock> fetchedBlocks = new LinkedHashMap<>();

  /** Like {@link #fetchedBlocks}, these outlast an eviction until there is progress. */
  private final Map<PageId, IndexPage> fetchedPages = new HashMap<>();

  /** The blocks of {@link #fetchWithNeighbors} that the transaction has not read yet. */
  private final Set<BlockId> unreadNeighbors = new HashSet<>();

  private long unreadNeighborBytes;
  private int fetchCount;
  private long fetchedBytes;
  private long requestedBytesSinceCommit;
  private long maxFetchedBytes;
  private long tickCount;

  BlockFetcher(
      StateServices services,
      RunSet runSet,
      ReadBudget.Account account,
      Consumer<Run> onRemoteRead) {
    this.services = services;
    this.runSet = runSet;
    this.account = account;
    this.onRemoteRead = onRemoteRead;
  }

  /** Returns a page of the index of {@code run}, or null if it must be fetched. */
  @Nullable IndexPage tryGetPage(Run run, int page) {
    IndexPage fetched = fetchedPages.isEmpty() ? null : fetchedPages.get(new PageId(run, page));
    return fetched != null ? fetched : services.indexCache().tryGetPage(run, page);
  }

  /** Fetches an index page, which {@link #whenIdle} then waits for. */
  void fetchPage(Run run, int page) {
    var id = new PageId(run, page);
    if (!admitsFetch() || !awaitedPages.add(id)) {
      return;
    }
    RunIndex index = run.index;
    requestedBytesSinceCommit +=
        index.getHashesRange(page).length() + index.getEndsRange(page).length();
    loadPage(
        id,
        content -> {
          content.ifPresent(present -> fetchedPages.put(id, present));
          awaitedPages.remove(id);
          wakeWaitersIfIdle();
        });
  }

  /** Like {@link #fetchPage}, but nothing waits. It may do nothing instead. */
  void preloadPage(Run run, int page) {
    if (fetchCount < MAX_PRELOAD_COUNT) {
      fetchCount++;
      loadPage(new PageId(run, page), _ -> fetchCount--);
    }
  }

  private void loadPage(PageId id, Consumer<Optional<IndexPage>> callback) {
    services
        .parallelAccess()
        .runOnLoop(() -> services.indexCache().loadPage(id.run, id.page, runSet.peer, callback));
  }

  @Nullable Bytes getFetchedBlock(Run run, int block) {
    var id = new BlockId(run, block);
    FetchedBlock fetched = fetchedBlocks.get(id);
    if (fetched == null) {
      return null;
    }
    if (unreadNeighbors.remove(id)) {
      unreadNeighborBytes -= fetched.content().length();
    }
    fetchedBlocks.putLast(id, new FetchedBlock(fetched.content(), tickCount));
    return fetched.content();
  }

  boolean isFetching(Run run, int block) {
    return fetchesByBlock.containsKey(new BlockId(run, block));
  }

  /**
   * Fetches {@code extent}, whose first block {@link #whenIdle} then waits for. {@code onContent}
   * does not run if that block is being fetched already.
   */
  void fetchExtent(Extent extent, Consumer<Bytes> onContent) {
    var id = new BlockId(extent.run(), extent.firstBlock());
    if (!admitsFetch() || !awaitedBlocks.add(id)) {
      return;
    }
    requestedBytesSinceCommit += extent.page().getBlockBytes(id.block);
    if (!fetchesByBlock.containsKey(id)) {
      Fetch fetch = addFetch(extent, onContent);
      services.parallelAccess().runOnLoop(() -> startFetch(fetch));
    }
    services.parallelAccess().runOnLoop(() -> services.readBatcher().startPreloads(this));
  }

  /**
   * Like {@link #fetchExtent}, and also waits for about {@code neighborBytes} of the nearest blocks
   * that are not here yet. A sequence is adjacent in a run, and so is a table.
   */
  void fetchWithNeighbors(Extent extent, long neighborBytes) {
    Run run = extent.run();
    int block = extent.firstBlock();
    boolean isSpeculative = !isIdle();
    run.demand.recordRestart(neighborBytes);
    fetchExtent(new Extent(run, extent.page(), block), _ -> {});
    if (!isSpeculative) {
      long byteCount = Math.min(neighborBytes, MAX_UNREAD_NEIGHBOR_BYTES - unreadNeighborBytes) / 2;
      fetchNeighbors(run, extent.page(), block, 1, byteCount);
      fetchNeighbors(run, extent.page(), block, -1, byteCount);
    }
  }

  /**
   * Fetches the blocks next to {@code origin} in the direction of {@code step}, up to a known one.
   */
  private void fetchNeighbors(Run run, IndexPage page, int origin, int step, long maxBytes) {
    int last = origin;
    long remainingBytes = maxBytes;
    while (isMissing(run, page, last + step) && page.getBlockBytes(last + step) <= remainingBytes) {
      last += step;
      remainingBytes -= page.getBlockBytes(last);
    }
    int end = step > 0 ? last + 1 : origin;
    for (int first = step > 0 ? origin + 1 : last; first < end; ) {
      var extent =
          new Extent(
              run, page, first, Math.min(end, page.findEndBlock(first, MAX_NEIGHBOR_EXTENT_BYTES)));
      for (BlockId id : listBlocks(extent)) {
        awaitedBlocks.add(id);
        if (unreadNeighbors.add(id)) {
          unreadNeighborBytes += page.getBlockBytes(id.block);
        }
      }
      Fetch fetch = addFetch(extent, _ -> {});
      services.parallelAccess().runOnLoop(() -> startFetch(fetch));
      first = extent.endBlock();
    }
  }

  private boolean isMissing(Run run, IndexPage page, int block) {
    return block >= page.getFirstBlock()
        && block < page.getEndBlock()
        && !isFetching(run, block)
        && !fetchedBlocks.containsKey(new BlockId(run, block));
  }

  /**
   * Like {@link #fetchExtent}, but nothing waits, and the first block is kept only while {@code
   * preload} runs. It may do nothing instead.
   */
  void preloadExtent(Extent extent, Consumer<Bytes> onContent, Runnable preload) {
    Fetch existing = fetchesByBlock.get(new BlockId(extent.run(), extent.firstBlock()));
    if (existing == null && fetchCount < MAX_PRELOAD_COUNT) {
      Fetch fetch = addFetch(extent, onContent);
      fetch.preloads.add(preload);
      services
          .parallelAccess()
          .runOnLoop(() -> services.readBatcher().delayPreload(this, () -> startFetch(fetch)));
    } else if (existing != null && existing.preloads.size() < MAX_ACTIONS_PER_PRELOAD) {
      existing.preloads.add(preload);
    }
  }

  /** Runs {@code action} once all blocks of {@link #fetchExtent} are here, which may be at once. */
  void whenIdle(Runnable action) {
    if (isIdle()) {
      action.run();
    } else {
      waiters.add(action);
    }
  }

  int getAwaitedCount() {
    return awaitedBlocks.size() + awaitedPages.size();
  }

  void onReadsEnded() {
    if (!unreadNeighbors.isEmpty()) {
      unreadNeighbors.clear();
      unreadNeighborBytes = 0;
    }
    renewFetchBudget();
    releaseExcessBlocks();
  }

  /** Admits further speculative fetches. */
  void renewFetchBudget() {
    requestedBytesSinceCommit = 0;
  }

  void releaseExcessBlocks() {
    if (!fetchedPages.isEmpty()) {
      fetchedPages.clear();
    }
    while (fetchedBytes > maxFetchedBytes) {
      dropBlock(fetchedBlocks.firstEntry().getKey());
    }
  }

  void setMaxFetchedBytes(long maxFetchedBytes) {
    this.maxFetchedBytes = maxFetchedBytes;
  }

  void dropIdleBlocks() {
    tickCount++;
    if (isIdle() && fetchedBlocks.isEmpty()) {
      fetchedPages.clear();
    }
    while (isIdle()
        && !fetchedBlocks.isEmpty()
        && tickCount - fetchedBlocks.firstEntry().getValue().lastUseTick() > MAX_IDLE_TICK_COUNT) {
      dropBlock(fetchedBlocks.firstEntry().getKey());
    }
  }

  private Fetch addFetch(Extent extent, Consumer<Bytes> onContent) {
    var fetch = new Fetch(extent, onContent, new ArrayList<>());
    listBlocks(extent).forEach(id -> fetchesByBlock.putIfAbsent(id, fetch));
    fetchCount++;
    return fetch;
  }

  private void startFetch(Fetch fetch) {
    account.startLoad(fetch.extent.getSizeBytes(), () -> readExtent(fetch));
  }

  private void readExtent(Fetch fetch) {
    if (fetch.extent.isLocal()) {
      services
          .readBatcher()
          .readDisk(
              fetch.extent,
              content -> finishFetch(fetch, Optional.of(content)),
              () -> fetchRemotely(fetch));
    } else {
      fetchRemotely(fetch);
    }
  }

  /** For a released run, this ends without a request. */
  private void fetchRemotely(Fetch fetch) {
    Extent extent = fetch.extent;
    Run run = extent.run();
    run.demand.recordRemoteRead(extent.page().getBlockBytes(extent.firstBlock()));
    onRemoteRead.accept(run);
    services
        .remoteReader()
        .read(
            run.createRequest(
                extent.getRange(), Purpose.BLOCKING, runSet.peer, () -> !extent.isLocal()),
            result -> finishFetch(fetch, result));
  }

  private void finishFetch(Fetch fetch, Optional<Bytes> result) {
    List<BlockId> blocks = listBlocks(fetch.extent);
    blocks.forEach(fetchesByBlock::remove);
    fetchCount--;
    account.finishLoad(fetch.extent.getSizeBytes());
    if (result.isPresent() && !fetch.extent.run().isReleased) {
      fetch.onContent.accept(result.get());
      keepBlocks(fetch, blocks, result.get());
    }
    blocks.forEach(awaitedBlocks::remove);
    wakeWaitersIfIdle();
  }

  boolean isIdle() {
    return awaitedBlocks.isEmpty() && awaitedPages.isEmpty();
  }

  /** The first fetch is the one that blocks the task. Further ones are speculative. */
  private boolean admitsFetch() {
    return isIdle() || requestedBytesSinceCommit < maxFetchedBytes;
  }

  private void wakeWaitersIfIdle() {
    if (isIdle()) {
      List<Runnable> ready = List.copyOf(waiters);
      waiters.clear();
      ready.forEach(Runnable::run);
    }
  }

  /** Shows the blocks to the preloads, and keeps those that will be read again. */
  private void keepBlocks(Fetch fetch, List<BlockId> blocks, Bytes content) {
    List<BlockId> newBlocks = blocks.stream().filter(id -> !fetchedBlocks.containsKey(id)).toList();
    for (BlockId id : newBlocks) {
      // A slice would retain the whole extent.
      Bytes slice = fetch.extent.sliceBlock(content, id.block);
      Bytes copy = slice.length() == slice.array().length ? slice : Bytes.wrap(slice.toByteArray());
      fetchedBlocks.put(id, new FetchedBlock(copy, tickCount));
      fetchedBytes += copy.length();
      account.addBytes(copy.length());
    }
    int previousFetchCount = fetchCount;
    fetch.preloads.forEach(Runnable::run);
    // A preload that continues in an older run will read its block again.
    if (fetchCount == previousFetchCount) {
      newBlocks.stream().filter(id -> !awaitedBlocks.contains(id)).forEach(this::dropBlock);
    }
  }

  private static List<BlockId> listBlocks(Extent extent) {
    return IntStream.range(extent.firstBlock(), extent.endBlock())
        .mapToObj(block -> new BlockId(extent.run(), block))
        .toList();
  }

  private void dropBlock(BlockId id) {
    int length = Objects.requireNonNull(fetchedBlocks.remove(id)).content().length();
    fetchedBytes -= length;
    account.addBytes(-length);
  }
}
