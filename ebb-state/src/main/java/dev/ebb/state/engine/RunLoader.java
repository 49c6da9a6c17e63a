package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.RunFile;
import dev.ebb.state.storage.AsyncSemaphore;
import dev.ebb.state.storage.LocalFile;
import dev.ebb.state.storage.PeerClient;
import dev.ebb.state.storage.RemoteReader;
import dev.ebb.state.storage.RemoteReader.Purpose;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads the indexes of uploaded runs, each from the local disk if it is intact there. */
final class RunLoader {
  /** Few larger indexes are read at a time, since each is on the heap until it is summarized. */
  private static final int MAX_SMALL_INDEX_BYTES = 1 << 20;

  private final StateServices services;
  private final @Nullable PeerClient peer;
  private final Transfer transfer;
  private final AsyncSemaphore diskPermits;
  private final CompletableFuture<?> result;
  private final List<LocalFile> localFiles = new ArrayList<>();
  private final SortedMap<Integer, Run> loadedRuns = new TreeMap<>();
  private int pendingCount;

  /** Creates a loader that gives up once {@code result} is done, and may make it fail. */
  RunLoader(
      StateServices services,
      @Nullable PeerClient peer,
      Transfer transfer,
      CompletableFuture<?> result) {
    this.transfer = transfer;
    this.services = services;
    this.peer = peer;
    diskPermits = services.indexReadPermits();
    this.result = result;
  }

  void load(List<RunFile> files, Consumer<List<Run>> onLoaded) {
    pendingCount = files.size();
    if (files.isEmpty()) {
      onLoaded.accept(List.of());
    }
    for (RunFile file : files) {
      int position = localFiles.size();
      localFiles.add(services.files().acquire(file.name()));
      Runnable onDone = () -> countRun(onLoaded);
      diskPermits.acquire(() -> readLocalIndex(position, file, onDone));
    }
  }

  private void readLocalIndex(int position, RunFile file, Runnable onDone) {
    LocalFile localFile = localFiles.get(position);
    services
        .background()
        .run(
            () -> file.readIndex(localFile),
            index -> {
              diskPermits.release();
              addRun(position, file, index, true);
              onDone.run();
            },
            _ -> {
              diskPermits.release();
              transfer.submitStep(() -> startRemoteRead(position, file, onDone));
            });
  }

  private void startRemoteRead(int position, RunFile file, Runnable onDone) {
    if (result.isDone()) {
      onDone.run();
      return;
    }
    transfer.addBytes(file.indexBytes());
    if (file.indexBytes() <= MAX_SMALL_INDEX_BYTES) {
      readRemoteIndex(position, file, onDone);
    } else {
      readLargeRemoteIndex(position, file, onDone);
    }
  }

  private void readLargeRemoteIndex(int position, RunFile file, Runnable onDone) {
    AsyncSemaphore permits = services.largeIndexReadPermits();
    permits.acquire(
        () ->
            readRemoteIndex(
                position,
                file,
                () -> {
                  permits.release();
                  onDone.run();
                }));
  }

  private void readRemoteIndex(int position, RunFile file, Runnable onDone) {
    var request =
        new RemoteReader.Request(
            new ObjectRange(file.name(), file.getIndexPosition(), file.indexBytes()),
            () -> file.locateRange(file.getIndexPosition(), file.indexBytes()),
            transfer.getUrgency() == Urgency.RECOVERY ? Purpose.BLOCKING : Purpose.STANDBY,
            peer,
            file::matchesIndex,
            () -> !result.isDone());
    services
        .remoteReader()
        .read(
            request,
            content -> {
              content.ifPresent(index -> addRun(position, file, index, false));
              onDone.run();
            });
  }

  private void addRun(int position, RunFile file, Bytes index, boolean isLocal) {
    try {
      var resident =
          new ResidentIndex(services.indexCache().decodeIndex(index), localFiles.get(position));
      services.indexCache().addIndex(resident, index);
      var run = new Run(file, resident);
      run.isUploaded = true;
      run.localBlockCount = isLocal ? run.index.getBlockCount() : 0;
      loadedRuns.put(position, run);
    } catch (DecodingException e) {
      result.completeExceptionally(new IOException("cannot open " + file.name(), e));
    }
  }

  private void countRun(Consumer<List<Run>> onLoaded) {
    if (--pendingCount > 0) {
      return;
    }
    if (result.isDone()) {
      localFiles.forEach(LocalFile::release);
    } else {
      onLoaded.accept(List.copyOf(loadedRuns.values()));
    }
  }
}
