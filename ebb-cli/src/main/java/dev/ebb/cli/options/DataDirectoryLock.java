package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Keeps a second process out of a data directory. The lock ends with the process at the latest. */
public final class DataDirectoryLock implements Closeable {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final Path file;

  /** The open lock file keeps the file system from reusing this key. */
  private final Object directoryKey;

  private volatile FileChannel channel;
  private Object fileKey;
  private volatile boolean isClosed;

  private DataDirectoryLock(Path directory, String fileName) throws IOException {
    this.directory = directory;
    file = directory.resolve(fileName);
    channel = lockFile();
    fileKey = FileOperations.readFileKey(file);
    directoryKey = FileOperations.readFileKey(directory);
  }

  /** Creates {@code directory} if it is absent, and locks it. */
  public static DataDirectoryLock acquire(Path directory) {
    return acquire(directory, "lock");
  }

  /** Locks {@code directory} for the child of the process that has called {@link #acquire}. */
  public static DataDirectoryLock acquireForWorker(Path directory) {
    return acquire(directory, "worker-lock");
  }

  private static DataDirectoryLock acquire(Path directory, String fileName) {
    try {
      return new DataDirectoryLock(FileOperations.createPrivateDirectory(directory), fileName);
    } catch (IOException failure) {
      throw new ConfigurationException("cannot use --data " + directory + ": " + failure, failure);
    }
  }

  /** Calls {@link #renewLock} periodically, and passes its failure to {@code onLost}. */
  public void startWatching(Consumer<Exception> onLost) {
    Runnable watcher =
        () -> {
          try {
            while (!isClosed) {
              renewLock();
              LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
            }
          } catch (IOException | ConfigurationException failure) {
            onLost.accept(failure);
          }
        };
    Thread.ofPlatform().name("data-lock").daemon().start(watcher);
  }

  /** Replaces a deleted lock file, and throws if the directory is no longer the locked one. */
  void renewLock() throws IOException {
    if (!Files.exists(directory) || !FileOperations.readFileKey(directory).equals(directoryKey)) {
      throw new IOException("--data " + directory + " was deleted, replaced or unmounted");
    }
    if (!Files.exists(file) || !FileOperations.readFileKey(file).equals(fileKey)) {
      try (var _ = channel) {
        channel = lockFile();
        fileKey = FileOperations.readFileKey(file);
      }
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    channel.close();
  }

  private FileChannel lockFile() throws IOException {
    var opened = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (opened.tryLock() == null) {
      opened.close();
      throw new ConfigurationException("--data " + directory + " is in use by another process");
    }
    return opened;
  }
}
