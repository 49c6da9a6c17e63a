package dev.ebb.cli.warmup;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the objects of {@code base}, and confines all changes and listings to {@code scratch}. */
final class OverlayObjectStore implements ObjectStore {
  private final ObjectStore base;
  private final ObjectStore scratch;
  private final Consumer<NoSuchFileException> onMissing;
  private final Set<String> writtenNames = ConcurrentHashMap.newKeySet();

  /** {@code onMissing} learns of each read of an object that its owner has deleted meanwhile. */
  OverlayObjectStore(ObjectStore base, ObjectStore scratch, Consumer<NoSuchFileException> onMissing)
      throws IOException {
    this.base = base;
    this.onMissing = onMissing;
    this.scratch = scratch;
    scratch.initialize();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    scratch.put(name, content);
    writtenNames.add(name);
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    scratch.upload(name, file, pacer);
    writtenNames.add(name);
  }

  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    throw new UnsupportedOperationException("a warm-up cannot write " + name + " conditionally");
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    return selectStore(name).findTagged(name);
  }

  @Override
  public byte[] get(String name) throws IOException {
    return selectStore(name).get(name);
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    try {
      selectStore(name).read(name, target, position);
    } catch (NoSuchFileException e) {
      onMissing.accept(e);
      throw e;
    }
  }

  @Override
  public CompletableFuture<byte[]> startRead(EventLoop loop, ObjectRange range) {
    return selectStore(range.name())
        .startRead(loop, range)
        .exceptionallyCompose(_ -> ObjectStore.super.startRead(loop, range));
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    return scratch.listObjects(prefix);
  }

  @Override
  public void delete(String name) throws IOException {
    scratch.delete(name);
  }

  private ObjectStore selectStore(String name) {
    return writtenNames.contains(name) ? scratch : base;
  }
}
