package dev.ebb.state;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state of one worker's tasks. */
public final class StateEngine implements AutoCloseable {
  public StateEngine(
      EventLoop loop, Network network, Disk disk, ObjectStore objectStore, long cacheBytes) {}

  /** Opens the store of {@code task} over {@code runs}, oldest first. */
  public CompletableFuture<TaskStore> open(
      TaskId task, int epoch, List<RunFile> runs, @Nullable Address peer) {
    return new CompletableFuture<>();
  }

  @Override
  public void close() {}
}
