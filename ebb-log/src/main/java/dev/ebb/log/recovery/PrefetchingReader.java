package dev.ebb.log.recovery;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads consecutive log ranges ahead of its caller, so that reading and replaying overlap. */
public final class PrefetchingReader implements AutoCloseable {
  private static final int MAX_PREFETCHED_READS = 12;

  private final EventLoop loop;
  private final ArrayDeque<LogReader> readers;
  private final ArrayDeque<List<Bytes>> prefetched = new ArrayDeque<>();
  private @Nullable CompletableFuture<List<Bytes>> request;
  private boolean isReading;

  /** Starts to read. */
  public PrefetchingReader(EventLoop loop, List<LogReader> readers) {
    this.loop = loop;
    this.readers = new ArrayDeque<>(readers);
    advance();
  }

  /** See {@link LogReader#readNext}. */
  public CompletableFuture<List<Bytes>> readNext() {
    var next = new CompletableFuture<List<Bytes>>();
    request = next;
    advance();
    return next;
  }

  /** See {@link LogReader#acceptLoss}. */
  public void acceptLoss() {
    readers.forEach(LogReader::acceptLoss);
  }

  /** See {@link LogReader#retryNow}. */
  public void retryNow() {
    readers.forEach(LogReader::retryNow);
  }

  /** See {@link LogReader#describeWait}. */
  public String describeWait() {
    return readers.isEmpty() ? "" : readers.getFirst().describeWait();
  }

  @Override
  public void close() {
    readers.forEach(LogReader::close);
    readers.clear();
  }

  private void advance() {
    if (request != null && (!prefetched.isEmpty() || readers.isEmpty())) {
      CompletableFuture<List<Bytes>> answered = request;
      request = null;
      answered.complete(Objects.requireNonNullElse(prefetched.poll(), List.of()));
    }
    if (!isReading && !readers.isEmpty() && prefetched.size() < MAX_PREFETCHED_READS) {
      isReading = true;
      LogReader reader = readers.getFirst();
      loop.whenSucceeded(reader.readNext(), payloads -> onRead(reader, payloads));
    }
  }

  private void onRead(LogReader reader, List<Bytes> payloads) {
    isReading = false;
    if (payloads.isEmpty()) {
      reader.close();
      readers.remove(reader);
    } else {
      prefetched.add(payloads);
    }
    advance();
  }
}
