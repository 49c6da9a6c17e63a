package dev.ebb.simulation;

import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** An in-memory directory. A crash loses every unsynced write and directory change. */
public final class SimulatedDisk implements Disk {
  private final Runnable beforeSync;
  private final byte[] scratch = FileContent.allocateScratch();
  private Map<String, FileContent> files = new TreeMap<>();
  private Map<String, FileContent> syncedFiles = Map.of();
  private long capacityBytes = 100L << 30;
  private boolean isFull;
  private int cacheMissPeriod;
  private int cachedReadCount;
  private List<SimulatedDisk> volume = List.of(this);

  SimulatedDisk(Runnable beforeSync) {
    this.beforeSync = beforeSync;
  }

  /** Sets the capacity from which {@link #getUsableBytes} subtracts the size of the files. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  /** Makes the files of this directory and {@code other} count against the capacity of both. */
  public void shareVolume(SimulatedDisk other) {
    volume = List.of(this, other);
    other.volume = volume;
  }

  /** While {@code newValue} is true, no byte is usable, and a write that extends a file fails. */
  public void setFull(boolean newValue) {
    isFull = newValue;
  }

  /** Makes one in {@code readCount} calls of {@link DiskFile#tryRead} miss, or none for 0. */
  public void setCacheMissPeriod(int readCount) {
    cacheMissPeriod = readCount;
  }

  /** Inverts {@code bitCount} random bits in each of a random subset of the files. */
  public void corruptFiles(int bitCount, RandomGenerator random) {
    corruptFiles(bitCount, random.nextDouble(0.2, 1.2), random);
  }

  /** Flips {@code bitCount} bits in each file with {@code probability}. */
  public void corruptFiles(int bitCount, double probability, RandomGenerator random) {
    for (FileContent content : files.values()) {
      if (random.nextDouble() < probability) {
        for (int count = 0; count < bitCount; count++) {
          content.corruptBit(random);
        }
      }
    }
  }

  /** Returns an action that restores the present content. Run it while no file is open. */
  public Runnable takeSnapshot() {
    Map<String, FileContent> snapshot = copyFiles(files);
    return () -> {
      files = copyFiles(snapshot);
      syncDirectory();
    };
  }

  /** Deletes every file. */
  public void wipe() {
    files.clear();
    syncDirectory();
  }

  @Override
  public DiskFile open(String name) {
    return new OpenFile(getOrCreateContent(name), 1);
  }

  @Override
  public DiskFile openDirect(String name) {
    return new OpenFile(getOrCreateContent(name), DiskFile.ALIGNMENT);
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void rename(String oldName, String newName) throws NoSuchFileException {
    FileContent content = files.remove(oldName);
    if (content == null) {
      throw new NoSuchFileException(oldName);
    }
    files.put(newName, content);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {
    syncedFiles = new TreeMap<>(files);
  }

  @Override
  public long getUsableBytes() {
    return isFull
        ? 0
        : Math.max(
            0,
            capacityBytes
                - volume.stream()
                    .flatMap(disk -> disk.files.values().stream())
                    .mapToLong(FileContent::getSize)
                    .sum());
  }

  void dropUnsyncedWrites() {
    files = new TreeMap<>(syncedFiles);
    files.values().forEach(FileContent::dropUnsyncedWrites);
  }

  void tearUnsyncedWrites(RandomGenerator random) {
    if (random.nextBoolean()) {
      syncDirectory();
    }
    files = new TreeMap<>(syncedFiles);
    files.values().forEach(content -> content.tearUnsyncedWrites(random));
  }

  private static Map<String, FileContent> copyFiles(Map<String, FileContent> originals) {
    var copies = new TreeMap<>(originals);
    copies.replaceAll((_, content) -> content.copy());
    return copies;
  }

  private FileContent getOrCreateContent(String name) {
    return files.computeIfAbsent(name, _ -> new FileContent());
  }

  private final class OpenFile implements DiskFile {
    private final FileContent content;
    private final int alignment;
    private boolean isClosed;

    OpenFile(FileContent content, int alignment) {
      this.content = content;
      this.alignment = alignment;
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      checkAlignment(target, position);
      getContent().read(target, position);
    }

    @Override
    public boolean tryRead(ByteBuffer target, long position) throws IOException {
      return (cacheMissPeriod == 0 || ++cachedReadCount % cacheMissPeriod != 0)
          && DiskFile.super.tryRead(target, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      checkAlignment(source, position);
      if (isFull && position + source.remaining() > getSize()) {
        throw new IOException("No space left on device");
      }
      getContent().write(source, position, scratch);
    }

    @Override
    public void sync() throws IOException {
      beforeSync.run();
      getContent().sync();
    }

    @Override
    public long getSize() throws IOException {
      return getContent().getSize();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private FileContent getContent() throws ClosedChannelException {
      if (isClosed) {
        throw new ClosedChannelException();
      }
      return content;
    }

    private void checkAlignment(ByteBuffer buffer, long position) {
      // The JDK copies a heap buffer through an aligned one, so only a direct one needs alignment.
      int addressOffset =
          buffer.isDirect() ? buffer.alignmentOffset(buffer.position(), alignment) : 0;
      if (position % alignment != 0 || buffer.remaining() % alignment != 0 || addressOffset != 0) {
        throw new AssertionError(
            "direct I/O is not aligned: position %d, length %d, address offset %d"
                .formatted(position, buffer.remaining(), addressOffset));
      }
    }
  }
}
