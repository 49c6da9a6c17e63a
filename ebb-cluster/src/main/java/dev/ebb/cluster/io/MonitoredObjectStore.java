package dev.ebb.cluster.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices that calls of a store fail or hang. Its clock counts the calls of {@link #pollProblem},
 * so a pause of the process is no stall. Ranged reads are left out: their tasks report them.
 */
public final class MonitoredObjectStore implements ObjectStore {
  private static final String UPLOAD = "an upload";
  private static final String READ = "a read";
  private static final int STALL_SECONDS = 5;

  /** Exceeds the interval at which a failed call is repeated. */
  private static final int FAILURE_LIFETIME_SECONDS = 30;

  private static final int MAX_MESSAGE_LENGTH = 300;

  private final ObjectStore store;
  private final AtomicLong clockSeconds = new AtomicLong();
  private final Set<PendingCall> pendingCalls = ConcurrentHashMap.newKeySet();

  /** Has each operation whose latest call failed, uploads first. */
  private final Map<String, Failure> failures =
      new ConcurrentSkipListMap<>(Comparator.reverseOrder());

  private record Failure(long timeSeconds, String description) {}

  private interface StoreCall<T> {
    T run(PendingCall call) throws IOException;
  }

  private final class PendingCall {
    final String operation;
    volatile long progressSeconds = clockSeconds.get();

    PendingCall(String operation) {
      this.operation = operation;
    }

    /** The time in {@code pacer} is not the store's. */
    void paceChunk(IntConsumer pacer, int byteCount) {
      progressSeconds = Long.MAX_VALUE;
      pacer.accept(byteCount);
      progressSeconds = clockSeconds.get();
    }
  }

  public MonitoredObjectStore(ObjectStore store) {
    this.store = store;
  }

  /** Returns what is wrong with the store, if anything. Call it once a second. */
  public Optional<String> pollProblem() {
    long nowSeconds = clockSeconds.incrementAndGet();
    return pendingCalls.stream()
        .filter(call -> nowSeconds - call.progressSeconds > STALL_SECONDS)
        .map(call -> call.operation)
        .max(Comparator.naturalOrder())
        .map(
            operation ->
                "%s has made no progress for over %d s%s"
                    .formatted(
                        operation, STALL_SECONDS, describeWait().map(": "::concat).orElse("")))
        .or(
            () ->
                failures.values().stream()
                    .filter(failure -> nowSeconds - failure.timeSeconds <= FAILURE_LIFETIME_SECONDS)
                    .map(Failure::description)
                    .findFirst());
  }

  @Override
  public Optional<String> describeWait() {
    return store.describeWait();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    monitorCall(
        UPLOAD,
        _ -> {
          store.put(name, content);
          return name;
        });
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    monitorCall(
        UPLOAD,
        call -> {
          store.upload(name, file, byteCount -> call.paceChunk(pacer, byteCount));
          return name;
        });
  }

  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    return monitorCall(UPLOAD, _ -> store.putIfMatch(name, content, expectedEtag));
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    return monitorCall(READ, _ -> store.findTagged(name));
  }

  @Override
  public byte[] get(String name) throws IOException {
    return monitorCall(READ, _ -> store.get(name));
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    store.read(name, target, position);
  }

  @Override
  public CompletableFuture<byte[]> startRead(EventLoop loop, ObjectRange range) {
    return store.startRead(loop, range);
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    return monitorCall("a listing", _ -> store.listObjects(prefix));
  }

  @Override
  public void delete(String name) throws IOException {
    monitorCall(
        "a deletion",
        _ -> {
          store.delete(name);
          return name;
        });
  }

  private <T> T monitorCall(String operation, StoreCall<T> storeCall) throws IOException {
    var call = new PendingCall(operation);
    pendingCalls.add(call);
    try {
      T result = storeCall.run(call);
      // Other operations are too rare to show the end of an outage by themselves.
      failures.keySet().removeIf(failed -> failed.equals(operation) || operation.equals(UPLOAD));
      return result;
    } catch (IOException failure) {
      if (!(failure instanceof NoSuchFileException && operation.equals(READ))) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        failures.put(
            operation,
            new Failure(
                clockSeconds.get(),
                operation
                    + " has failed: "
                    + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
      }
      throw failure;
    } finally {
      pendingCalls.remove(call);
    }
  }
}
