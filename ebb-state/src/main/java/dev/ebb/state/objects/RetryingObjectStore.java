package dev.ebb.state.objects;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the calls that fail transiently, with exponential backoff and jitter, for minutes. */
public final class RetryingObjectStore implements ObjectStore {
  static final Duration MAX_TOTAL_DELAY = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(RetryingObjectStore.class);
  private static final long FIRST_DELAY_MS = 500;
  private static final long MAX_DELAY_MS = 20_000;

  @FunctionalInterface
  public interface StoreCall<T> {
    T run() throws IOException;
  }

  @FunctionalInterface
  public interface Sleeper {
    void sleep(Duration duration) throws InterruptedException;
  }

  @FunctionalInterface
  private interface StoreAction {
    void run() throws IOException;
  }

  private final Sleeper sleeper;
  private final ObjectStore store;

  /** Wraps the store that {@code opener} returns, and repeats that call too. */
  public RetryingObjectStore(StoreCall<ObjectStore> opener, Sleeper sleeper) throws IOException {
    this.sleeper = sleeper;
    store = callWithRetries(opener);
  }

  @Override
  public void initialize() throws IOException {
    store.initialize();
  }

  @Override
  public boolean isInitialized() {
    return store.isInitialized();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    runWithRetries(() -> store.put(name, content));
  }

  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    return callWithRetries(() -> store.putIfMatch(name, content, expectedEtag));
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    return callWithRetries(() -> store.findTagged(name));
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    runWithRetries(() -> store.upload(name, file, pacer));
  }

  @Override
  public byte[] get(String name) throws IOException {
    return callWithRetries(() -> store.get(name));
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    runWithRetries(() -> store.read(name, target.slice(), position));
    target.position(target.limit());
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    return callWithRetries(() -> store.listObjects(prefix));
  }

  @Override
  public void delete(String name) throws IOException {
    runWithRetries(() -> store.delete(name));
  }

  private void runWithRetries(StoreAction action) throws IOException {
    callWithRetries(
        () -> {
          action.run();
          return true;
        });
  }

  private <T> T callWithRetries(StoreCall<T> call) throws IOException {
    Duration totalDelay = Duration.ZERO;
    for (long maxDelayMs = FIRST_DELAY_MS; ; maxDelayMs = Math.min(2 * maxDelayMs, MAX_DELAY_MS)) {
      try {
        return call.run();
      } catch (TransientStoreException failure) {
        if (totalDelay.compareTo(MAX_TOTAL_DELAY) >= 0) {
          throw failure;
        }
        var delay =
            Duration.ofMillis(ThreadLocalRandom.current().nextLong(maxDelayMs / 2, maxDelayMs));
        LOG.warn("Retrying in {} ms: {}", delay.toMillis(), failure.getMessage());
        sleepFor(delay);
        totalDelay = totalDelay.plus(delay);
      }
    }
  }

  private void sleepFor(Duration delay) throws InterruptedIOException {
    try {
      sleeper.sleep(delay);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the wait for the object store was interrupted");
    }
  }
}
