package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyHash;
import dev.ebb.state.format.RunIndex;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks up keys in a task's runs, and fetches the blocks that are not local. */
final class RunReader {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_IDLE_TICK_COUNT = 10;

  private final StateServices services;
  private final RunSet runSet;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final Set<BlockId> pendingBlocks = new HashSet<>();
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

  RunReader(StateServices services, RunSet runSet) {
    this.services = services;
    this.runSet = runSet;
  }

  /**
   * Returns the newest entry of {@code key}, which may be a tombstone, until the next call.
   *
   * @throws StateUnavailableException if a block must be fetched first
   */
  @Nullable EntryCursor find(Encoder key) {
    long hash = KeyHash.computeForRun(key.getArray(), 0, key.getSize());
    for (Run run : runSet.getRuns().reversed()) {
      if (run.index.mayContain(hash)) {
        Bytes block = readBlock(run, run.index.findBlock(hash));
        var cursor = new EntryCursor();
        cursor.reset(block.array(), block.offset(), block.length() - RunIndex.CHECKSUM_BYTES);
        if (cursor.seekKey(key.getArray(), 0, key.getSize())) {
          return cursor;
        }
      }
    }
    return null;
  }

  /** Runs {@code action} once no fetch is outstanding, which may be at once. */
  void whenIdle(Runnable action) {
    if (pendingBlocks.isEmpty()) {
      action.run();
    } else {
      waiters.add(action);
    }
  }

  void onCommit() {
    requestedBytesSinceCommit = 0;
    while (fetchedBytes > maxFetchedBytes) {
      dropOldestBlock();
    }
  }

  void setMaxFetchedBytes(long maxFetchedBytes) {
    this.maxFetchedBytes = maxFetchedBytes;
  }

  void dropIdleBlocks() {
    tickCount++;
    while (pendingBlocks.isEmpty()
        && !fetchedBlocks.isEmpty()
        && tickCount - fetchedBlocks.firstEntry().getValue().lastUseTick() > MAX_IDLE_TICK_COUNT) {
      dropOldestBlock();
    }
  }

  private Bytes readBlock(Run run, int block) {
    if (block < run.localBlockCount) {
      try {
        return run.readBlocks(block, block + 1, buffer);
      } catch (Run.DamagedRunException e) {
        e.recover(services.loop());
      }
    }
    var id = new BlockId(run.file.name(), block);
    FetchedBlock fetched = fetchedBlocks.get(id);
    if (fetched != null) {
      fetchedBlocks.putLast(id, new FetchedBlock(fetched.content(), tickCount));
      return fetched.content();
    }
    // The first fetch is the one that blocks the task. Further ones are speculative.
    boolean isAdmitted = pendingBlocks.isEmpty() || requestedBytesSinceCommit < maxFetchedBytes;
    if (isAdmitted && pendingBlocks.add(id)) {
      requestedBytesSinceCommit += run.index.getBlockBytes(block);
      services
          .remoteReader()
          .read(run.createRequest(block, block + 1, runSet.peer), result -> onFetched(id, result));
    }
    throw StateUnavailableException.INSTANCE;
  }

  private void onFetched(BlockId id, Optional<Bytes> result) {
    pendingBlocks.remove(id);
    result.ifPresent(
        content -> {
          fetchedBlocks.put(id, new FetchedBlock(content, tickCount));
          fetchedBytes += content.length();
        });
    if (pendingBlocks.isEmpty()) {
      List<Runnable> ready = List.copyOf(waiters);
      waiters.clear();
      ready.forEach(Runnable::run);
    }
  }

  private void dropOldestBlock() {
    fetchedBytes -= fetchedBlocks.pollFirstEntry().getValue().content().length();
  }

  private record BlockId(String runName, int block) {}

  private record FetchedBlock(Bytes content, long lastUseTick) {}
}
