package dev.ebb.simulation;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** An in-memory object store that can be made slow or unavailable. */
public final class SimulatedObjectStore implements ObjectStore {
  private final Scheduler scheduler;
  private final Map<String, byte[]> objects = new TreeMap<>();
  private final Map<String, Long> uploadEndNanos = new TreeMap<>();
  private boolean isAvailable = true;
  private boolean isFailingConditionalWrites;
  private final List<String> writtenNames = new ArrayList<>();
  private @Nullable CompletableFuture<Boolean> hangEnd;
  private int hangingCallCount;
  private long readBytes;
  private int stalledReadCount;
  private boolean losesResponses;
  private double uploadBytesPerSecond = Double.POSITIVE_INFINITY;
  private long busyUntilNanos = Long.MIN_VALUE;

  SimulatedObjectStore(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Queues uploads at this rate. A call cannot block, so it throws until its upload has ended. */
  public void setUploadRate(double bytesPerSecond) {
    uploadBytesPerSecond = bytesPerSecond;
    uploadEndNanos.clear();
    busyUntilNanos = Long.MIN_VALUE;
  }

  /** While {@code newValue} is false, every call throws {@link IOException}. */
  public void setAvailable(boolean newValue) {
    isAvailable = newValue;
  }

  /** While {@code isHanging} is true, offloaded calls do not return. They throw afterwards. */
  public void setHanging(boolean isHanging) {
    if (hangEnd != null) {
      hangEnd.complete(true);
    }
    hangEnd = isHanging ? new CompletableFuture<>() : null;
    hangingCallCount = 0;
  }

  /** Returns the number of calls that hang. Each would occupy a thread or a connection. */
  public int getHangingCallCount() {
    return hangingCallCount;
  }

  /** While {@code newValue} is true, every change takes effect and then throws. */
  public void setLosingResponses(boolean newValue) {
    losesResponses = newValue;
  }

  /** Fails {@link #putIfMatch}, and so the uploads of the metadata, while checkpoints go on. */
  public void setFailingConditionalWrites(boolean isFailing) {
    isFailingConditionalWrites = isFailing;
  }

  /** The next {@code count} calls of {@link #startRead} never complete. */
  public void stallReads(int count) {
    stalledReadCount = count;
  }

  /** Returns the total length of the ranges that {@link #read} has returned. */
  public long getReadBytes() {
    return readBytes;
  }

  /** Returns the name of each write so far. */
  public List<String> listWrittenNames() {
    return List.copyOf(writtenNames);
  }

  /** Like {@link #listObjects}, even while the store is unavailable. */
  public List<String> inspectNames(String prefix) {
    return objects.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** Returns the content of {@code name}, or null, even while the store is unavailable. */
  public byte @Nullable [] inspectObject(String name) {
    return objects.get(name);
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    getObjects().put(name, content.clone());
    writtenNames.add(name);
    checkResponse();
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    requireUploadEnded(name, file.getSize());
    var content = new byte[Math.toIntExact(file.getSize())];
    file.read(ByteBuffer.wrap(content), 0);
    pacer.accept(content.length);
    put(name, content);
  }

  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    if (isFailingConditionalWrites) {
      throw new IOException("the conditional write of " + name + " has failed");
    }
    if (!findTagged(name).map(TaggedContent::etag).equals(Optional.ofNullable(expectedEtag))) {
      return Optional.empty();
    }
    put(name, content);
    return Optional.of(TaggedContent.tagWithHash(content).etag());
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    return Optional.ofNullable(getObjects().get(name)).map(TaggedContent::tagWithHash);
  }

  @Override
  public byte[] get(String name) throws IOException {
    return getContent(name).clone();
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    byte[] content = getContent(name);
    if (position + target.remaining() > content.length) {
      throw new EOFException(
          "read of %d bytes at position %d exceeds the size %d of %s"
              .formatted(target.remaining(), position, content.length, name));
    }
    readBytes += target.remaining();
    target.put(content, (int) position, target.remaining());
  }

  @Override
  public CompletableFuture<byte[]> startRead(EventLoop loop, ObjectRange range) {
    if (stalledReadCount == 0) {
      return ObjectStore.super.startRead(loop, range);
    }
    stalledReadCount--;
    return new CompletableFuture<>();
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    return getObjects().keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public void delete(String name) throws IOException {
    getObjects().remove(name);
    checkResponse();
  }

  private void requireUploadEnded(String name, long sizeBytes) throws IOException {
    long nowNanos = scheduler.getNowNanos();
    if (!uploadEndNanos.containsKey(name)) {
      busyUntilNanos =
          Math.max(busyUntilNanos, nowNanos) + (long) (sizeBytes * 1e9 / uploadBytesPerSecond);
      uploadEndNanos.put(name, busyUntilNanos);
    }
    if (nowNanos < uploadEndNanos.get(name)) {
      throw new IOException("the upload of " + name + " is still queued");
    }
    uploadEndNanos.remove(name);
  }

  private void checkResponse() throws IOException {
    if (losesResponses) {
      throw new IOException("the response of the object store was lost");
    }
  }

  private byte[] getContent(String name) throws IOException {
    byte[] content = getObjects().get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  private Map<String, byte[]> getObjects() throws IOException {
    if (hangEnd != null) {
      hangingCallCount++;
      scheduler.blockWork(hangEnd);
      throw new IOException("the call of the object store has timed out");
    }
    if (!isAvailable) {
      throw new IOException("the object store is unavailable");
    }
    return objects;
  }
}
