package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.storage.Background;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Groups the block reads of all stores, because a wake-up costs a small VM more than a read. Reads
 * that no task waits for are delayed until others join them, and until the wave has been processed.
 * Disk reads are collected from the page cache, and only slow ones share a thread.
 */
final class ReadBatcher {
  private static final Duration PRELOAD_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_PRELOAD_DELAY = Duration.ofMillis(300);
  private static final Duration IDLE_POLL_DELAY = Duration.ofMillis(5);
  private static final Duration DISK_POLL_DELAY = Duration.ofMillis(1);
  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_READS_PER_THREAD = 32;

  private record DiskRead(Extent extent, Consumer<Bytes> onRead, Runnable onDamaged) {}

  private final EventLoop loop;
  private final Background background;
  private final BackgroundScheduler scheduler;
  private final SequencedMap<BlockFetcher, List<Runnable>> preloadsByFetcher =
      new LinkedHashMap<>();
  private final List<DiskRead> polledReads = new ArrayList<>();
  private final ArrayDeque<DiskRead> diskReads = new ArrayDeque<>();
  private Cancellable preloadTimer = () -> {};
  private int threadCount;

  ReadBatcher(EventLoop loop, Background background, BackgroundScheduler scheduler) {
    this.loop = loop;
    this.background = background;
    this.scheduler = scheduler;
  }

  void delayPreload(BlockFetcher fetcher, Runnable start) {
    if (preloadsByFetcher.isEmpty()) {
      long deadlineNanos = loop.getNanoTime() + MAX_PRELOAD_DELAY.toNanos();
      preloadTimer = background.schedule(PRELOAD_DELAY, () -> startPreloadsIfIdle(deadlineNanos));
    }
    preloadsByFetcher.computeIfAbsent(fetcher, _ -> new ArrayList<>()).add(start);
  }

  /** Call it when the task of {@code fetcher} waits, as it may need these blocks next. */
  void startPreloads(BlockFetcher fetcher) {
    List<Runnable> preloads = preloadsByFetcher.remove(fetcher);
    if (preloadsByFetcher.isEmpty()) {
      preloadTimer.cancel();
    }
    if (preloads != null) {
      preloads.forEach(Runnable::run);
    }
  }

  /** Reads a local extent. The attempt that missed the page cache has started the device's read. */
  void readDisk(Extent extent, Consumer<Bytes> onRead, Runnable onDamaged) {
    extent.run().localFile.retain();
    polledReads.add(new DiskRead(extent, onRead, onDamaged));
    if (polledReads.size() == 1) {
      background.schedule(DISK_POLL_DELAY, this::pollPageCache);
    }
  }

  private void startPreloadsIfIdle(long deadlineNanos) {
    if (scheduler.hasRunnableTasks() && loop.getNanoTime() - deadlineNanos < 0) {
      preloadTimer = background.schedule(IDLE_POLL_DELAY, () -> startPreloadsIfIdle(deadlineNanos));
    } else {
      while (!preloadsByFetcher.isEmpty()) {
        startPreloads(preloadsByFetcher.firstEntry().getKey());
      }
    }
  }

  private void pollPageCache() {
    List<DiskRead> reads = List.copyOf(polledReads);
    polledReads.clear();
    for (DiskRead read : reads) {
      Bytes content = read.extent.tryRead(loop);
      if (content == null) {
        diskReads.add(read);
      } else {
        read.extent.run().localFile.release();
        read.onRead.accept(content);
      }
    }
    startDiskReads();
  }

  private void startDiskReads() {
    for (; threadCount < MAX_THREAD_COUNT && !diskReads.isEmpty(); threadCount++) {
      var reads = new ArrayList<DiskRead>();
      while (reads.size() < MAX_READS_PER_THREAD && !diskReads.isEmpty()) {
        reads.add(diskReads.remove());
      }
      background.run(
          () -> reads.stream().map(this::readExtent).toList(),
          completions -> {
            threadCount--;
            completions.forEach(Runnable::run);
            startDiskReads();
          },
          failure -> {
            throw new UncheckedIOException(failure);
          });
    }
  }

  /** Blocks, and returns what the loop must then do. */
  private Runnable readExtent(DiskRead read) {
    Extent extent = read.extent;
    try {
      Bytes content = extent.run().read(extent.getRange(), Bytes.EMPTY.array());
      return () -> read.onRead.accept(content);
    } catch (Run.DamagedRunException damage) {
      return () -> {
        damage.recover(loop);
        read.onDamaged.run();
      };
    } finally {
      extent.run().localFile.release();
    }
  }
}
