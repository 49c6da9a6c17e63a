package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * A directory of the local file system. Never interrupt a thread that uses it: an interrupt closes
 * the file for every thread. A directory that is deleted while in use is created again, so that
 * only its files are lost, unless its parent is gone too.
 */
public final class LocalDisk implements Disk {
  private static final OpenOption DIRECT = loadDirectOption();

  private final Path directory;
  private final Object parentKey;
  private final PendingWrites pendingWrites;
  private final LongConsumer writeObserver;

  /** Creates {@code directory} durably if it is absent. */
  public LocalDisk(Path directory) throws IOException {
    this(directory, new PendingWrites(), _ -> {});
  }

  /**
   * Also runs each write and sync through {@code pendingWrites}, and passes the nanoseconds of a
   * file's to {@code writeObserver}, on its thread.
   */
  public LocalDisk(Path directory, PendingWrites pendingWrites, LongConsumer writeObserver)
      throws IOException {
    this.pendingWrites = pendingWrites;
    this.writeObserver = writeObserver;
    this.directory = directory.toAbsolutePath();
    createDurably(this.directory);
    parentKey = readParentKey();
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return openWith(name);
  }

  @Override
  public DiskFile openDirect(String name) throws IOException {
    return openWith(name, DIRECT);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (var files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public void rename(String oldName, String newName) throws IOException {
    Files.move(resolve(oldName), resolve(newName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    pendingWrites.runWrite(() -> FileOperations.syncFile(directory));
  }

  @Override
  public long getUsableBytes() throws IOException {
    recreateIfDeleted();
    return directory.toFile().getUsableSpace();
  }

  private DiskFile openWith(String name, OpenOption... extraOptions) throws IOException {
    var options = new HashSet<>(List.of(extraOptions));
    Collections.addAll(
        options, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    Path file = resolve(name);
    recreateIfDeleted();
    return new LocalFile(file, FileChannel.open(file, options), pendingWrites, writeObserver);
  }

  /** Another parent is not locked by this process, and may be an empty mount point. */
  private void recreateIfDeleted() throws IOException {
    if (!Files.isDirectory(directory)) {
      if (!readParentKey().equals(parentKey)) {
        throw new IOException("the parent of " + directory + " was replaced or unmounted");
      }
      createDurably(directory);
    }
  }

  private Object readParentKey() throws IOException {
    return FileOperations.readFileKey(Objects.requireNonNullElse(directory.getParent(), directory));
  }

  private Path resolve(String name) {
    if (name.contains("/")) {
      throw new IllegalArgumentException("file name '" + name + "' contains a slash");
    }
    return directory.resolve(name);
  }

  /** Uses reflection, since javac warns about this exported class and cannot be told not to. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this JDK has no direct I/O", failure);
    }
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      FileOperations.createPrivateDirectory(directory);
      FileOperations.syncFile(parent);
    }
  }
}
