package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads manifests and deletes objects. Those of one task are named {@code
 * tasks/<task>/<epoch>-<number>.<kind>}. Every operation is retried until it succeeds or the store
 * is closed.
 */
public final class CheckpointStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private record Deletion(String description, Callable<Integer> operation, Runnable onDone) {}

  private final EventLoop loop;
  private final ObjectStore objectStore;
  private final MetadataClient metadata;
  private final Queue<Deletion> deferredDeletions = new ArrayDeque<>();
  private @Nullable Cancellable deferralTimer;
  private boolean isFailing;
  private boolean isClosed;

  public CheckpointStore(EventLoop loop, ObjectStore objectStore, MetadataClient metadata) {
    this.metadata = metadata;
    this.loop = loop;
    this.objectStore = objectStore;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  ObjectStore getObjectStore() {
    return objectStore;
  }

  /** Reads a manifest. {@code onFailure} receives the reason of each failed attempt. */
  void readManifest(
      @Nullable String name,
      Consumer<Manifest> callback,
      Consumer<String> onFailure,
      BooleanSupplier isCancelled) {
    runWithRetries(
        "read " + name,
        () ->
            name == null
                ? Manifest.EMPTY
                : Manifest.decode(Manifest.readContent(objectStore, name)),
        callback,
        failure ->
            onFailure.accept(
                failure instanceof NoSuchFileException
                    ? name + " is missing from the object store"
                    : "cannot read " + name + ": " + failure.getMessage()),
        isCancelled);
  }

  void deleteObjects(List<String> names) {
    deleteObjects(names, () -> {});
  }

  void deleteObjects(List<String> names, Runnable onDone) {
    if (names.isEmpty()) {
      onDone.run();
    } else {
      runDeletion(new Deletion("delete " + names, () -> deleteAll(names), onDone));
    }
  }

  /**
   * Deletes what earlier epochs wrote, except {@code retained}, the objects of a checkpoint that
   * was committed in {@code epoch}. Every later checkpoint descends from that one, so this is safe
   * even if the caller has lost the task since.
   */
  void deleteEarlierEpochs(TaskId task, int epoch, Set<String> retained, Runnable onDone) {
    String prefix = getPrefix(task);
    Predicate<String> isGarbage =
        name ->
            !retained.contains(name)
                && Integer.parseInt(name, prefix.length(), name.indexOf('-', prefix.length()), 10)
                    < epoch;
    runDeletion(
        new Deletion(
            "collect " + prefix,
            () -> deleteAll(objectStore.listObjects(prefix).stream().filter(isGarbage).toList()),
            onDone));
  }

  /** Starts no deletion for {@code duration} from now on, so that a backup can copy checkpoints. */
  void deferDeletions(Duration duration) {
    if (deferralTimer != null) {
      deferralTimer.cancel();
    }
    deferralTimer =
        loop.schedule(
            duration,
            () -> {
              deferralTimer = null;
              runNextDeferredDeletion();
            });
  }

  private void runDeletion(Deletion deletion) {
    loop.whenSucceeded(metadata.awaitUpload(), _ -> runOrDeferDeletion(deletion));
  }

  private void runOrDeferDeletion(Deletion deletion) {
    if (deferralTimer == null) {
      runWithRetries(deletion.description, deletion.operation, _ -> deletion.onDone.run());
    } else {
      deferredDeletions.add(deletion);
    }
  }

  private void runNextDeferredDeletion() {
    Deletion deletion = deferralTimer == null ? deferredDeletions.poll() : null;
    if (deletion != null) {
      runWithRetries(
          deletion.description,
          deletion.operation,
          _ -> {
            deletion.onDone.run();
            runNextDeferredDeletion();
          });
    }
  }

  private int deleteAll(List<String> names) throws IOException {
    for (String name : names) {
      objectStore.delete(name);
    }
    return names.size();
  }

  private <T> void runWithRetries(String description, Callable<T> operation, Consumer<T> callback) {
    runWithRetries(description, operation, callback, _ -> {}, () -> false);
  }

  private <T> void runWithRetries(
      String description,
      Callable<T> operation,
      Consumer<T> callback,
      Consumer<Throwable> onFailure,
      BooleanSupplier isCancelled) {
    if (isClosed || isCancelled.getAsBoolean()) {
      return;
    }
    loop.whenComplete(
        loop.offload(operation),
        result -> {
          isFailing = false;
          if (!isClosed) {
            callback.accept(result);
          }
        },
        failure -> {
          if (!isFailing) {
            LOGGER.warn(
                "Cannot {} in the object store; retrying: {}", description, failure.toString());
          }
          isFailing = true;
          onFailure.accept(failure);
          loop.schedule(
              RETRY_DELAY,
              () -> runWithRetries(description, operation, callback, onFailure, isCancelled));
        });
  }

  private static String getPrefix(TaskId task) {
    return "tasks/" + task + "/";
  }
}
