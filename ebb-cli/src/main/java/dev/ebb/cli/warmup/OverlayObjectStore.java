package dev.ebb.cli.warmup;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** Reads the objects of {@code base}, and confines all changes and listings to {@code scratch}. */
final class OverlayObjectStore implements ObjectStore {
  private final ObjectStore base;
  private final ObjectStore scratch;
  private final Set<String> writtenNames = ConcurrentHashMap.newKeySet();

  OverlayObjectStore(ObjectStore base, ObjectStore scratch) throws IOException {
    this.base = base;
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
  public byte[] get(String name) throws IOException {
    return selectStore(name).get(name);
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    selectStore(name).read(name, target, position);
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
