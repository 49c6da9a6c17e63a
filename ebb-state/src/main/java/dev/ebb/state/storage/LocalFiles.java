package dev.ebb.state.storage;

import dev.ebb.cluster.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

  /** Makes {@code file} the copy of {@code objectName}, so that peers and later owners find it. */
  public void renameFile(LocalFile file, String objectName) {
    String oldName = file.getFileName();
    String newName = toFileName(objectName);
    if (oldName.equals(newName)) {
      return;
    }
    file.retain();
    background.run(
        () -> {
          file.rename(newName);
          return file;
        },
        _ -> {
          moveEntry(file, newName);
          file.release();
        },
        failure -> {
          LOG.warn("Cannot rename {} to {}: {}", oldName, newName, failure.toString());
          file.release();
        });
  }

  /** Discards the files under {@code prefix} that have no user, except {@code keptObjectNames}. */
  public synchronized void discardUnusedFiles(String prefix, Collection<String> keptObjectNames) {
    String filePrefix = toFileName(prefix);
    Set<String> keptNames =
        keptObjectNames.stream().map(LocalFiles::toFileName).collect(Collectors.toSet());
    files.subMap(filePrefix, filePrefix + Character.MAX_VALUE).values().stream()
        .filter(file -> !keptNames.contains(file.getFileName()))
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

  private synchronized void moveEntry(LocalFile file, String newName) {
    files.values().remove(file);
    files.put(newName, file);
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
