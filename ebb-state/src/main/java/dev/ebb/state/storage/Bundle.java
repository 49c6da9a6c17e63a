package dev.ebb.state.storage;

import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * An object that is assembled from the small files and manifests of a checkpoint round, because
 * object stores bill per request. It starts with the position and the length of its index.
 */
public final class Bundle implements ReadableFile {
  public static final String PREFIX = "bundles/";

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MAX_INDEX_BYTES = 64 << 20;

  /** A part of a bundle. It is read and verified off the loop. */
  public interface Section {
    /** Fills {@code target} from {@code position} within the section. */
    void read(ByteBuffer target, long position) throws IOException;

    /** Throws if the content is damaged. It runs before each attempt to upload. */
    default void verifyContent() throws IOException {}

    default void onUploaded(ObjectRange location) {}

    /** Ends the use of the section, after an upload or without one. */
    default void release() {}
  }

  private record PlacedSection(ObjectRange location, Section content) {}

  private final String name;
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final TreeMap<Long, PlacedSection> sectionsByPosition = new TreeMap<>();
  private final List<Runnable> uploadListeners = new ArrayList<>();
  private long size;

  public Bundle(String name) {
    this.name = name;
    appendBytes(header.array());
  }

  /** Returns what {@link #appendIndex} has added to the bundle {@code name}. It blocks. */
  public static byte[] readIndex(ObjectStore store, String name) throws IOException {
    var header = ByteBuffer.wrap(new ObjectRange(name, 0, HEADER_BYTES).readContent(store));
    var index = new ObjectRange(name, header.getLong(), header.getInt());
    if (index.position() < 0 || index.length() < 0 || index.length() > MAX_INDEX_BYTES) {
      throw new IOException("the header of " + name + " is corrupt");
    }
    return index.readContent(store);
  }

  public String getName() {
    return name;
  }

  public ObjectRange appendSection(int length, Section section) {
    var location = new ObjectRange(name, size, length);
    sectionsByPosition.put(size, new PlacedSection(location, section));
    uploadListeners.add(() -> section.onUploaded(location));
    size += length;
    return location;
  }

  public ObjectRange appendBytes(byte[] content) {
    return appendSection(
        content.length,
        (target, position) -> target.put(content, (int) position, target.remaining()));
  }

  public void appendIndex(byte[] content) {
    header.putLong(appendBytes(content).position()).putInt(content.length);
  }

  public void whenUploaded(Runnable listener) {
    uploadListeners.add(listener);
  }

  public void verifySections() throws IOException {
    for (PlacedSection section : sectionsByPosition.values()) {
      section.content.verifyContent();
    }
  }

  public void markUploaded() {
    uploadListeners.forEach(Runnable::run);
    releaseSections();
  }

  /** Call it for a bundle that will not be uploaded. */
  public void releaseSections() {
    sectionsByPosition.values().forEach(section -> section.content.release());
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    long end = position + target.remaining();
    if (end > size) {
      throw new EOFException(name + " ends before position " + end);
    }
    while (target.hasRemaining()) {
      long start = end - target.remaining();
      PlacedSection section = sectionsByPosition.floorEntry(start).getValue();
      long offset = start - section.location.position();
      int length = (int) Math.min(target.remaining(), section.location.length() - offset);
      section.content.read(target.slice(target.position(), length), offset);
      target.position(target.position() + length);
    }
  }

  @Override
  public long getSize() {
    return size;
  }
}
