package dev.ebb.state.storage;

import dev.ebb.cluster.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The run files on a disk, by object name. Unreferenced ones are deleted after a while. */
public final class LocalFiles {
  /** Ends the name of every run. Other files on the disk are left alone. */
  public static final String SUFFIX = ".run";

  private static final Logger LOG = LoggerFactory.getLogger(LocalFiles.class);
  private static final int MAX_OPEN_IDLE_TICK_COUNT = 60;

  /** Beyond this, only the files that are being accessed stay open. Each task has several. */
  static final int MAX_OPEN_FILE_COUNT = 1024;

  private final Disk disk;
  private final Background background;
  private final SortedMap<String, LocalFile> files = new TreeMap<>();
  private volatile long lastUsableBytes = Long.MAX_VALUE;

  /** Adopts the files that an earlier process left. */
  public LocalFiles(Disk disk, Background background) {
    this.disk = disk;
    this.background = background;
    try {
      disk.listFiles().stream()
          .filter(fileName -> fileName.endsWith(SUFFIX))
          .sorted()
          .forEach(fileName -> files.put(fileName, new LocalFile(disk, fileName, true)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the state files", e);
    }
  }

  /** Returns the retained copy of {@code objectName}. Any thread may call it. */
  public synchronized LocalFile acquire(String objectName) {
    LocalFile file =
        files.computeIfAbsent(
            toFileName(objectName), fileName -> new LocalFile(disk, fileName, false));
    file.retain();
    return file;
  }

  /** Returns the free space of the disk. It blocks. */
  public long getUsableBytes() throws IOException {
    long usableBytes = disk.getUsableBytes();
    lastUsableBytes = usableBytes;
    return usableBytes;
  }

  /** Returns the latest result of {@link #getUsableBytes}. */
  public long getLastUsableBytes() {
    return lastUsableBytes;
  }

  /** Throws unless the disk has {@code byteCount} usable bytes. It blocks. */
  public void requireSpace(long byteCount) throws IOException {
    long usableBytes = getUsableBytes();
    if (usableBytes < byteCount) {
      throw new LowSpaceException(usableBytes, byteCount);
    }
  }

  /** Deletes the content of {@code file}, which stays usable as an absent copy. */
  public void evict(LocalFile file) {
    file.retain();
    deleteFiles(List.of(file), file::release);
  }

  /**
   * Deletes discarded files, and those unreferenced for {@code maxIdleTickCount} calls. Returns
   * whether that frees space.
   */
  public synchronized boolean deleteUnusedFiles(int maxIdleTickCount) {
    var unused = new ArrayList<LocalFile>();
    files.values().removeIf(file -> file.countTick(maxIdleTickCount) && unused.add(file));
    files.values().stream()
        .filter(file -> file.getIdleTickCount() == MAX_OPEN_IDLE_TICK_COUNT)
        .forEach(LocalFiles::closeFile);
    limitOpenFiles();
    boolean freesSpace = unused.stream().anyMatch(LocalFile::exists);
    if (!unused.isEmpty()) {
      deleteFiles(unused, () -> {});
    }
    return freesSpace;
  }

  /** Deletes the files that have had no user for longest. Returns whether that frees space. */
  public synchronized boolean deleteLongestUnusedFiles() {
    return deleteUnusedFiles(
        files.values().stream().mapToInt(LocalFile::getIdleTickCount).max().orElse(0));
  }

  /** Discards the files under {@code prefix} that have no user. */
  public synchronized void discardUnusedFiles(String prefix) {
    String filePrefix = toFileName(prefix);
    files
        .subMap(filePrefix, filePrefix + Character.MAX_VALUE)
        .values()
        .forEach(LocalFile::discardIfUnused);
  }

  public synchronized void close() {
    files.values().forEach(LocalFiles::closeFile);
  }

  /** The failure of {@link #requireSpace}. */
  public static final class LowSpaceException extends IOException {
    LowSpaceException(long usableBytes, long requiredBytes) {
      super("disk has " + usableBytes + " usable bytes, needs " + requiredBytes);
    }
  }

  private void limitOpenFiles() {
    if (files.size() <= MAX_OPEN_FILE_COUNT) {
      return;
    }
    List<LocalFile> openFiles = files.values().stream().filter(LocalFile::isOpen).toList();
    if (openFiles.size() > MAX_OPEN_FILE_COUNT) {
      for (LocalFile file : openFiles) {
        try {
          file.closeIfIdle();
        } catch (IOException e) {
          LOG.warn("Cannot close a state file: {}", e.toString());
        }
      }
    }
  }

  private static void closeFile(LocalFile file) {
    try {
      file.close();
    } catch (IOException e) {
      LOG.warn("Cannot close a state file: {}", e.toString());
    }
  }

  private static String toFileName(String objectName) {
    return objectName.replace('/', '_');
  }

  private void deleteFiles(List<LocalFile> deleted, Runnable onDone) {
    background.run(
        () -> {
          for (LocalFile file : deleted) {
            file.delete();
          }
          return deleted;
        },
        _ -> onDone.run(),
        failure -> {
          LOG.warn("Cannot delete state files: {}", failure.toString());
          onDone.run();
        });
  }
}
