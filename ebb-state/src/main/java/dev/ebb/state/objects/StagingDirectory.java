package dev.ebb.state.objects;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * The files that the processes of a {@link DirectoryObjectStore} are writing. A writer keeps
 * changing its file's time, so a file whose time stands still belongs to a dead one. No clocks are
 * compared.
 */
final class StagingDirectory {
  static final Duration ABANDONMENT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** Writes a staged file, and moves it away. */
  @FunctionalInterface
  interface Upload {
    void run(Path stagedFile) throws IOException;
  }

  private record Observation(FileTime modificationTime, long sinceNanos) {}

  private final Path directory;
  private final LongSupplier nanoClock;
  private Map<Path, Observation> observations = Map.of();
  private long nextSweepNanos;

  StagingDirectory(Path directory, LongSupplier nanoClock) {
    this.directory = directory;
    this.nanoClock = nanoClock;
    nextSweepNanos = nanoClock.getAsLong();
  }

  void runUpload(Upload upload) throws IOException {
    deleteAbandonedFiles();
    Path file = directory.resolve(UUID.randomUUID().toString());
    Thread refresher = Thread.startVirtualThread(() -> refreshTime(file));
    try {
      upload.run(file);
    } finally {
      refresher.interrupt();
      Files.deleteIfExists(file);
    }
  }

  private static void refreshTime(Path file) {
    try {
      while (true) {
        Thread.sleep(REFRESH_INTERVAL);
        Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis()));
      }
    } catch (InterruptedException | IOException _) {
      // The upload has ended, or will fail for the same reason.
    }
  }

  private synchronized void deleteAbandonedFiles() throws IOException {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - nextSweepNanos < 0) {
      return;
    }
    nextSweepNanos = nowNanos + REFRESH_INTERVAL.toNanos();
    var current = new HashMap<Path, Observation>();
    try (var files = Files.newDirectoryStream(directory, "[!.]*")) {
      for (Path file : files) {
        try {
          FileTime time = Files.getLastModifiedTime(file);
          Observation previous = observations.get(file);
          if (previous == null || !previous.modificationTime.equals(time)) {
            current.put(file, new Observation(time, nowNanos));
          } else if (nowNanos - previous.sinceNanos < ABANDONMENT_TIMEOUT.toNanos()) {
            current.put(file, previous);
          } else {
            Files.delete(file);
          }
        } catch (NoSuchFileException _) {
          // Its writer, or another sweep, was faster.
        }
      }
    }
    observations = current;
  }
}
