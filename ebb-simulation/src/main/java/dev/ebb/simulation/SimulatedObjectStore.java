package dev.ebb.simulation;

import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An in-memory object store that can be made unavailable. */
public final class SimulatedObjectStore implements ObjectStore {
  private final Map<String, byte[]> objects = new TreeMap<>();
  private boolean isAvailable = true;

  SimulatedObjectStore() {}

  /** While {@code newValue} is false, every call throws {@link IOException}. */
  public void setAvailable(boolean newValue) {
    isAvailable = newValue;
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    getObjects().put(name, content.clone());
  }

  @Override
  public void upload(String name, DiskFile file) throws IOException {
    var content = new byte[Math.toIntExact(file.getSize())];
    file.read(ByteBuffer.wrap(content), 0);
    getObjects().put(name, content);
  }

  @Override
  public byte[] get(String name) throws IOException {
    return getContent(name).clone();
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    new FileContent(getContent(name)).read(target, position);
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    return getObjects().keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public void delete(String name) throws IOException {
    getObjects().remove(name);
  }

  private byte[] getContent(String name) throws IOException {
    byte[] content = getObjects().get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  private Map<String, byte[]> getObjects() throws IOException {
    if (!isAvailable) {
      throw new IOException("the object store is unavailable");
    }
    return objects;
  }
}
