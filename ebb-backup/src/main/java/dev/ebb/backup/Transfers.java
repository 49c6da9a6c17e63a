package dev.ebb.backup;

import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.deploy.ContentStore;
import dev.ebb.state.RunFile;
import dev.ebb.state.engine.StoredRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Copies objects in parallel.
 *
 * @param executor bounds the number of transfers at a time
 * @param temporaryDirectory holds each run between its download and its upload
 */
public record Transfers(Executor executor, Path temporaryDirectory) {
  @FunctionalInterface
  interface Action<T> {
    void run(T item) throws IOException;
  }

  /** Runs {@code action} on all {@code items}, and starts none after a failure. */
  <T> CompletableFuture<Void> startAll(Collection<T> items, Action<T> action) {
    var hasFailed = new AtomicBoolean();
    var transfers = new ArrayList<CompletableFuture<Void>>();
    for (T item : items) {
      Runnable transfer =
          () -> {
            try {
              if (!hasFailed.get()) {
                action.run(item);
              }
            } catch (IOException e) {
              hasFailed.set(true);
              throw new CompletionException(e);
            }
          };
      transfers.add(CompletableFuture.runAsync(transfer, executor));
    }
    return CompletableFuture.allOf(transfers.toArray(CompletableFuture<?>[]::new));
  }

  /** Copies jars and parameter files one at a time, since each is held on the heap. */
  CompletableFuture<Void> startContentCopy(
      ObjectStore source, List<String> hashes, ObjectStore target) {
    return startAll(
        List.of(new ContentStore(source)),
        contents -> {
          for (String hash : hashes) {
            contents.copyContent(hash, target);
          }
        });
  }

  /** Waits for the result of {@link #startAll}, and throws its failure. */
  static void awaitAll(CompletableFuture<Void> transfers) throws IOException {
    try {
      transfers.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoSuchFileException cause) {
        throw new IOException(cause.getFile() + " does not exist", cause);
      }
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }

  <T> void runAll(Collection<T> items, Action<T> action) throws IOException {
    awaitAll(startAll(items, action));
  }

  /**
   * Verifies {@code run}, and stores it in {@code target} as {@code name}, on the calling thread.
   */
  void copyRun(ObjectStore source, RunFile run, ObjectStore target, String name)
      throws IOException {
    Path path = Files.createTempFile(temporaryDirectory, "", ".run");
    try (DiskFile file = openFile(path)) {
      new StoredRun(source, run).copyTo(file);
      target.upload(name, file);
    } finally {
      Files.delete(path);
    }
  }

  /** Opens {@code path}, and creates it and its directories if they are absent. */
  static DiskFile openFile(Path path) throws IOException {
    return new LocalDisk(Objects.requireNonNull(path.getParent()))
        .open(path.getFileName().toString());
  }
}
