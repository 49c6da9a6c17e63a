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

  /** What a read that nothing waits for reserves until its size is known. */
  private static final int EXPECTED_READ_BYTES = 512 << 10;

  private final EventLoop loop;
  private final PrefetchBudget budget;
  private final ArrayDeque<LogReader> readers;
  private final ArrayDeque<List<Bytes>> prefetched = new ArrayDeque<>();
  private @Nullable CompletableFuture<List<Bytes>> request;
  private boolean isReading;
  private int reservedBytes;

  /** Starts to read. While {@code budget} is exhausted, it reads only what its caller waits for. */
  public PrefetchingReader(EventLoop loop, PrefetchBudget budget, List<LogReader> readers) {
    this.budget = budget;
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
    setReservedBytes(0);
    while (!prefetched.isEmpty()) {
      takePayloads();
    }
  }

  private void advance() {
    if (request != null && (!prefetched.isEmpty() || readers.isEmpty())) {
      CompletableFuture<List<Bytes>> answered = request;
      request = null;
      answered.complete(takePayloads());
    }
    boolean mayPrefetch = prefetched.size() < MAX_PREFETCHED_READS && !budget.isExhausted();
    if (!isReading && !readers.isEmpty() && (request != null || mayPrefetch)) {
      isReading = true;
      setReservedBytes(request == null ? EXPECTED_READ_BYTES : 0);
      LogReader reader = readers.getFirst();
      loop.whenSucceeded(reader.readNext(), payloads -> onRead(reader, payloads));
    }
  }

  private void onRead(LogReader reader, List<Bytes> payloads) {
    isReading = false;
    setReservedBytes(0);
    if (payloads.isEmpty()) {
      reader.close();
      readers.remove(reader);
    } else if (!readers.isEmpty()) {
      budget.reserveBytes(countBytes(payloads));
      prefetched.add(payloads);
    }
    advance();
  }

  private void setReservedBytes(int byteCount) {
    budget.releaseBytes(reservedBytes);
    budget.reserveBytes(byteCount);
    reservedBytes = byteCount;
  }

  private List<Bytes> takePayloads() {
    List<Bytes> payloads = Objects.requireNonNullElse(prefetched.poll(), List.of());
    budget.releaseBytes(countBytes(payloads));
    return payloads;
  }

  private static long countBytes(List<Bytes> payloads) {
    return payloads.stream().mapToLong(Bytes::length).sum();
  }
}
