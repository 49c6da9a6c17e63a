package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunWriter;
import dev.ebb.state.storage.LocalFile;
import dev.ebb.state.storage.LocalFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the newest entry of each key in a source to runs of bounded size. It works in short steps
 * off the loop, so that the job can change its priority or be cancelled.
 */
final class RunBuilder {
  /** What a byte costs a small VM to sort or merge, and to write. */
  static final long NANOS_PER_BYTE = 6;

  private static final int STEP_BYTES = 1 << 20;

  /** Smaller runs are often replaced before the kernel has written them. */
  private static final int MIN_SYNCED_RUN_BYTES = 8 << 20;

  private static final Duration SPACE_RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_SPACE_RETRY_COUNT = 120;

  enum Kind {
    FLUSH(Priority.CHECKPOINT, DiskReserves.FLUSH_BYTES),
    MERGE(Priority.MERGE, DiskReserves.MERGE_BYTES);

    private final Priority priority;

    /** A job fails if the disk has less usable space than this. */
    private final long reservedDiskBytes;

    Kind(Priority priority, long reservedDiskBytes) {
      this.priority = priority;
      this.reservedDiskBytes = reservedDiskBytes;
    }
  }

  private final StateServices services;
  private final EntrySource source;
  private final LongPredicate needsTombstone;
  private final Expiry expiry;
  private final Supplier<String> names;
  private final Kind kind;
  private final BackgroundJob job;
  private final List<Run> runs = new ArrayList<>();
  private final Encoder keysWithLastHash = new Encoder();
  private final EntryCursor keyCursor = new EntryCursor();

  /** The stored indexes of the last runs, until the loop has cached them. */
  private final Map<Run, Bytes> newIndexes = new LinkedHashMap<>();

  private int maxOutputBytes;
  private int spaceRetryCount;
  private long remainingBytes;
  private long lastHash;
  private @Nullable Output output;

  /**
   * Prepares a job.
   *
   * @param needsTombstone whether an older value may exist for a key's hash
   * @param expiry selects the entries that count as tombstones
   */
  RunBuilder(
      StateServices services,
      EntrySource source,
      long sourceBytes,
      LongPredicate needsTombstone,
      Expiry expiry,
      Supplier<String> names,
      Kind kind) {
    this.services = services;
    this.source = source;
    this.needsTombstone = needsTombstone;
    this.expiry = expiry;
    this.names = names;
    this.kind = kind;
    job = services.scheduler().createJob(kind.priority);
    remainingBytes = sourceBytes;
  }

  /** The owner of a job, which is called on the loop and never while a step runs. */
  interface Listener {
    /** Returns whether the job competes with the loop for the CPU. */
    boolean isUrgent();

    boolean isCancelled();

    /** Returns the time within which the rest of the job must end. */
    Duration getTimeout();

    /** May use the runs that are complete so far, and then runs {@code onReady}. */
    default void prepareStep(List<Run> runs, Runnable onReady) {
      onReady.run();
    }

    /** Receives the runs, which have disjoint keys. There are none if no entry was needed. */
    void onSuccess(List<Run> runs);

    /** Reports that the job failed, or was cancelled if there is no {@code failure}. */
    void onAbort(@Nullable IOException failure);
  }

  /** Bounds the heap for writing or opening a run: 2.8 million entries fill a filter of 4 MiB. */
  static int getMaxEntryCount(int maxRunBytes) {
    return maxRunBytes / 96;
  }

  void start(Listener listener) {
    continueJob(listener, false);
  }

  private void continueJob(Listener listener, boolean isFinished) {
    newIndexes.forEach((run, encoded) -> services.indexCache().addIndex(run.resident, encoded));
    newIndexes.clear();
    if (listener.isCancelled()) {
      abort(listener, null);
    } else if (isFinished) {
      listener.onSuccess(runs);
    } else {
      listener.prepareStep(runs, () -> submitStep(listener));
    }
  }

  private void submitStep(Listener listener) {
    job.setDeadline(listener.getTimeout(), remainingBytes * NANOS_PER_BYTE);
    long stepBytes = Math.min(remainingBytes, STEP_BYTES);
    remainingBytes -= stepBytes;
    job.submitStep(stepBytes * NANOS_PER_BYTE, () -> startStep(listener));
  }

  private void startStep(Listener listener) {
    // A low disk must hold one output run until it is uploaded.
    maxOutputBytes = services.maxRunBytes() / (kind == Kind.MERGE && services.isDiskLow() ? 8 : 1);
    services
        .background()
        .runAtPriority(
            listener.isUrgent(),
            this::runStep,
            isFinished -> {
              spaceRetryCount = 0;
              continueJob(listener, isFinished);
            },
            failure -> onStepFailed(listener, failure));
  }

  /** A merge that has written some runs keeps them, while the disk is being reclaimed. */
  private void onStepFailed(Listener listener, IOException failure) {
    if (failure instanceof LocalFiles.LowSpaceException
        && kind == Kind.MERGE
        && !runs.isEmpty()
        && ++spaceRetryCount <= MAX_SPACE_RETRY_COUNT) {
      services.background().schedule(SPACE_RETRY_DELAY, () -> continueJob(listener, false));
    } else {
      abort(listener, failure);
    }
  }

  private void abort(Listener listener, @Nullable IOException failure) {
    runs.forEach(run -> run.localFile.discard());
    if (output != null) {
      output.file().discard();
    }
    listener.onAbort(failure);
  }

  /** Returns whether the source is exhausted. */
  private boolean runStep() throws IOException {
    services.files().requireSpace(kind.reservedDiskBytes);
    int byteCount = 0;
    while (byteCount < STEP_BYTES) {
      if (!source.advance()) {
        finishRun();
        return true;
      }
      addEntry(source.getHash(), source.getEntry());
      byteCount += source.getEntry().getEntryBytes();
    }
    if (kind == Kind.MERGE
        && output != null
        && output.writer().getSizeBytes() >= MIN_SYNCED_RUN_BYTES) {
      // The kernel would otherwise write hundreds of megabytes at once, and delay the log.
      output.file().open().sync();
    }
    return false;
  }

  private void addEntry(long hash, EntryCursor entry) throws IOException {
    if (hash < lastHash) {
      finishRun(); // A ResortedSource has begun its next slice.
    }
    if (!registerKey(hash, entry)) {
      return;
    }
    long deadline = expiry.getDeadline(entry);
    if (deadline > expiry.time() && entry.getValueLength() != EntryCursor.TOMBSTONE) {
      writeEntry(hash, entry, deadline);
    } else if (needsTombstone.test(hash)) {
      writeEntry(hash, findTombstone(entry), DeadlineReader.NEVER);
    }
  }

  private void writeEntry(long hash, EntryCursor entry, long deadline) throws IOException {
    if (output != null
        && (output.writer().getSizeBytes() + entry.getEntryBytes() > maxOutputBytes
            || output.writer().getEntryCount() == getMaxEntryCount(services.maxRunBytes()))) {
      finishRun();
    }
    if (output == null) {
      output = createOutput();
    }
    output.writer().add(hash, entry, deadline);
  }

  /** Returns false for a repeated key. Distinct keys with one hash come in no particular order. */
  private boolean registerKey(long hash, EntryCursor entry) {
    if (hash != lastHash) {
      lastHash = hash;
      keysWithLastHash.clear();
    }
    keyCursor.reset(keysWithLastHash.getArray(), 0, keysWithLastHash.getSize());
    if (keyCursor.seekKey(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength())) {
      return false;
    }
    EntryCursor.writeHeader(keysWithLastHash, entry.getKeyLength(), EntryCursor.TOMBSTONE);
    keysWithLastHash.writeRaw(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    return true;
  }

  /** Returns a tombstone for the key of {@code entry}, which is registered. */
  private EntryCursor findTombstone(EntryCursor entry) {
    keyCursor.reset(keysWithLastHash.getArray(), 0, keysWithLastHash.getSize());
    keyCursor.seekKey(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    return keyCursor;
  }

  private Output createOutput() throws IOException {
    String name = names.get();
    LocalFile file = services.files().acquire(name);
    try {
      return new Output(name, file, new RunWriter(file.open(), source.getEntryCount()));
    } catch (IOException e) {
      file.discard();
      throw e;
    }
  }

  private void finishRun() throws IOException {
    if (output == null) {
      return;
    }
    Bytes encoded = output.writer().finish();
    RunIndex index = services.indexCache().decodeIndex(encoded);
    long sizeBytes = (long) index.getDataBytes() + encoded.length();
    var file =
        new RunFile(output.name(), sizeBytes, encoded.length(), RunIndex.computeChecksum(encoded));
    var run = new Run(file, new ResidentIndex(index, output.file()));
    newIndexes.put(run, encoded);
    run.localBlockCount = index.getBlockCount();
    runs.add(run);
    output = null;
  }

  private record Output(String name, LocalFile file, RunWriter writer) {}
}
