package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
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
import org.jspecify.annotations.Nullable;

/** Fetches the blocks of one task that cannot be read at once, from the disk or remotely. */
final class BlockFetcher {
  private static final int MAX_IDLE_TICK_COUNT = 10;
  private static final int MAX_PRELOAD_COUNT = 256;
  private static final int MAX_ACTIONS_PER_PRELOAD = 16;

  private record BlockId(Run run, int block) {}

  private record FetchedBlock(Bytes content, long lastUseTick) {}

  private final StateServices services;
  private final RunSet runSet;
  private final Consumer<Run> onRemoteRead;
  private final Set<BlockId> awaitedBlocks = new HashSet<>();
  private final Map<BlockId, List<Runnable>> preloads = new HashMap<>();
  private final List<Runnable> waiters = new ArrayList<>();

  /**
   * Least recently used first. Blocks are kept apart from the cache, and the limit applies only at
   * a commit, so a transaction that is retried finds every block that it has asked for.
   */
  private final LinkedHashMap<BlockId, FetchedBlock> fetchedBlocks = new LinkedHashMap<>();

  private long fetchedBytes;
  private long requestedBytesSinceCommit;
  private long maxFetchedBytes;
  private long tickCount;

  BlockFetcher(StateServices services, RunSet runSet, Consumer<Run> onRemoteRead) {
    this.services = services;
    this.runSet = runSet;
    this.onRemoteRead = onRemoteRead;
  }

  @Nullable Bytes getFetchedBlock(Run run, int block) {
    var id = new BlockId(run, block);
    FetchedBlock fetched = fetchedBlocks.get(id);
    if (fetched == null) {
      return null;
    }
    fetchedBlocks.putLast(id, new FetchedBlock(fetched.content(), tickCount));
    return fetched.content();
  }

  boolean isFetching(Run run, int block) {
    var id = new BlockId(run, block);
    return awaitedBlocks.contains(id) || preloads.containsKey(id);
  }

  /** Fetches a block that {@link #whenIdle} then waits for. */
  void fetchBlock(Run run, int block) {
    var id = new BlockId(run, block);
    // The first fetch is the one that blocks the task. Further ones are speculative.
    boolean isAdmitted = awaitedBlocks.isEmpty() || requestedBytesSinceCommit < maxFetchedBytes;
    if (!isAdmitted || !awaitedBlocks.add(id)) {
      return;
    }
    requestedBytesSinceCommit += run.index.getBlockBytes(block);
    if (!preloads.containsKey(id)) {
      services.parallelAccess().runOnLoop(() -> readBlock(id));
    }
    services.parallelAccess().runOnLoop(services.readBatcher()::startPreloads);
  }

  /** Fetches a block and keeps it while {@code onFetched} runs. It may do nothing instead. */
  void preloadBlock(Run run, int block, Runnable onFetched) {
    var id = new BlockId(run, block);
    if (preloads.size() < MAX_PRELOAD_COUNT && !isFetching(run, block)) {
      preloads.put(id, new ArrayList<>());
      services
          .parallelAccess()
          .runOnLoop(() -> services.readBatcher().delayPreload(() -> readBlock(id)));
    }
    List<Runnable> actions = preloads.get(id);
    if (actions != null && actions.size() < MAX_ACTIONS_PER_PRELOAD) {
      actions.add(onFetched);
    }
  }

  /** Runs {@code action} once all blocks of {@link #fetchBlock} are here, which may be at once. */
  void whenIdle(Runnable action) {
    if (awaitedBlocks.isEmpty()) {
      action.run();
    } else {
      waiters.add(action);
    }
  }

  void onCommit() {
    requestedBytesSinceCommit = 0;
    while (fetchedBytes > maxFetchedBytes) {
      dropBlock(fetchedBlocks.firstEntry().getKey());
    }
  }

  void setMaxFetchedBytes(long maxFetchedBytes) {
    this.maxFetchedBytes = maxFetchedBytes;
  }

  void dropIdleBlocks() {
    tickCount++;
    while (awaitedBlocks.isEmpty()
        && !fetchedBlocks.isEmpty()
        && tickCount - fetchedBlocks.firstEntry().getValue().lastUseTick() > MAX_IDLE_TICK_COUNT) {
      dropBlock(fetchedBlocks.firstEntry().getKey());
    }
  }

  private void readBlock(BlockId id) {
    // A released run's file may be deleted, and its remote read ends without a request.
    if (id.block >= id.run.localBlockCount || id.run.isReleased) {
      fetchRemotely(id);
    } else {
      services
          .readBatcher()
          .readDisk(
              id.run,
              id.block,
              content -> onFetched(id, Optional.of(content)),
              () -> fetchRemotely(id));
    }
  }

  private void fetchRemotely(BlockId id) {
    id.run.demand.recordRemoteRead(id.run.index.getBlockBytes(id.block));
    onRemoteRead.accept(id.run);
    services
        .remoteReader()
        .read(
            id.run.createRequest(id.block, id.block + 1, /* isUrgent= */ true, runSet.peer),
            result -> onFetched(id, result));
  }

  private void onFetched(BlockId id, Optional<Bytes> result) {
    List<Runnable> preloadActions = preloads.remove(id);
    int preloadCount = preloads.size();
    boolean isAwaited = awaitedBlocks.remove(id);
    if (result.isPresent() && !id.run.isReleased) {
      fetchedBlocks.put(id, new FetchedBlock(result.get(), tickCount));
      fetchedBytes += result.get().length();
      if (preloadActions != null) {
        preloadActions.forEach(Runnable::run);
      }
      // A preload that continues in an older run will read this block again.
      if (!isAwaited && preloads.size() == preloadCount) {
        dropBlock(id);
      }
    }
    if (awaitedBlocks.isEmpty()) {
      List<Runnable> ready = List.copyOf(waiters);
      waiters.clear();
      ready.forEach(Runnable::run);
    }
  }

  private void dropBlock(BlockId id) {
    fetchedBytes -= Objects.requireNonNull(fetchedBlocks.remove(id)).content().length();
  }
}
