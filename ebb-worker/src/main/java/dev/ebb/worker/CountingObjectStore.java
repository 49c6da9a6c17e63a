package dev.ebb.worker;

import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Counts a worker's calls of the object store. */
final class CountingObjectStore implements ObjectStore {
  private final ObjectStore store;
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong writeCount = new AtomicLong();
  private final AtomicLong deleteCount = new AtomicLong();

  CountingObjectStore(ObjectStore store) {
    this.store = store;
  }

  /** Returns the requests since the last call. */
  BilledUsage takeUsage(long crossZoneBytes) {
    return new BilledUsage(
        readCount.getAndSet(0), writeCount.getAndSet(0), deleteCount.getAndSet(0), crossZoneBytes);
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    writeCount.incrementAndGet();
    store.put(name, content);
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    writeCount.incrementAndGet();
    store.upload(name, file, pacer);
  }

  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    writeCount.incrementAndGet();
    return store.putIfMatch(name, content, expectedEtag);
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    readCount.incrementAndGet();
    return store.findTagged(name);
  }

  @Override
  public byte[] get(String name) throws IOException {
    readCount.incrementAndGet();
    return store.get(name);
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    readCount.incrementAndGet();
    store.read(name, target, position);
  }

  @Override
  public CompletableFuture<byte[]> startRead(EventLoop loop, ObjectRange range) {
    readCount.incrementAndGet();
    return store.startRead(loop, range);
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    writeCount.incrementAndGet();
    return store.listObjects(prefix);
  }

  @Override
  public void delete(String name) throws IOException {
    deleteCount.incrementAndGet();
    store.delete(name);
  }
}
