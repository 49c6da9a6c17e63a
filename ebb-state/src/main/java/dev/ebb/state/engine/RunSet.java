package dev.ebb.state.engine;

import dev.ebb.cluster.TaskId;
import dev.ebb.state.format.KeyOrder;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.storage.LocalFiles;
import dev.ebb.state.storage.PeerClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The runs of one task, oldest first. Of several that hold a key, the newest counts. */
final class RunSet {
  private static final long MAX_FIRST_NUMBER = 1L << 48;

  /** The epoch of a standby, which is below that of any owner. */
  static final int STANDBY_EPOCH = 0;

  /** The previous owner, or a standby's present one, which probably has the files. */
  @Nullable PeerClient peer;

  /**
   * The objects that this owner has begun to upload, and that no committed checkpoint has listed.
   */
  final Set<String> unlistedObjects = new HashSet<>();

  private final TaskId task;
  private final BitSet archivalFirstBytes = new BitSet();
  private final AtomicLong nextNumber;
  private volatile int epoch;
  private List<Run> runs;
  private long sizeBytes;

  RunSet(
      TaskId task, int epoch, List<Run> runs, @Nullable PeerClient peer, RandomGenerator random) {
    this.task = task;
    this.epoch = epoch;
    this.peer = peer;
    this.runs = List.of();
    // The random start keeps names unique even if two stores were to write in one epoch.
    nextNumber = new AtomicLong(random.nextLong(MAX_FIRST_NUMBER));
    append(runs);
  }

  /** See {@link dev.ebb.state.TaskStore#markArchival}. */
  void markArchival(byte firstKeyByte) {
    archivalFirstBytes.set(Byte.toUnsignedInt(firstKeyByte));
  }

  /** Returns about how many bytes of {@code run} belong to archival keys. */
  long estimateArchivalBytes(Run run) {
    if (archivalFirstBytes.isEmpty() || run.index.isLegacy()) {
      return 0;
    }
    int count = 0;
    for (int sample = 0; sample < RunIndex.SAMPLE_COUNT; sample++) {
      count +=
          archivalFirstBytes.get(KeyOrder.getFirstByte(run.index.getSampleHash(sample))) ? 1 : 0;
    }
    return run.file.sizeBytes() * count / RunIndex.SAMPLE_COUNT;
  }

  /** Returns whether {@code run} is mostly archival, and too large to hold the latest writes. */
  boolean isArchival(Run run, int largeRunBytes) {
    return run.file.sizeBytes() >= largeRunBytes
        && 2 * estimateArchivalBytes(run) > run.file.sizeBytes();
  }

  /** Returns an immutable list. */
  List<Run> getRuns() {
    return runs;
  }

  /** Returns the runs that are newer than {@code run}, which must not be released. */
  List<Run> listRunsAfter(Run run) {
    return runs.subList(runs.indexOf(run) + 1, runs.size());
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void append(List<Run> newRuns) {
    claimRuns(newRuns);
    replace(runs.size(), runs.size(), newRuns);
  }

  /** Replaces a half-open range of runs, and releases those that go. */
  void replace(int start, int end, List<Run> replacements) {
    var updated = new ArrayList<>(runs);
    for (Run run : runs.subList(start, end)) {
      if (!replacements.contains(run)) {
        run.release();
      }
    }
    updated.subList(start, end).clear();
    updated.addAll(start, replacements);
    runs = List.copyOf(updated);
    sizeBytes = Run.sumSizes(runs);
  }

  /** Returns a run that shares the local file of {@code run}, and is not uploaded. */
  Run copyLocalRun(Run run) {
    Run copy = run.copy(run.file.withName(createName()));
    copy.localBlockCount = run.index.getBlockCount();
    return copy;
  }

  /**
   * Names those of {@code candidates} that are not uploaded after the present epoch. An earlier
   * owner may still be deleting the objects of the epochs before its own.
   */
  void claimRuns(List<Run> candidates) {
    for (Run run : candidates) {
      if (!run.isUploaded && !run.file.name().startsWith(getPrefix() + epoch + "-")) {
        run.file = run.file.withName(createName());
      }
    }
  }

  /** Returns a new name for a run. Any thread may call it. */
  String createName() {
    return createName(LocalFiles.SUFFIX);
  }

  String createName(String suffix) {
    return getPrefix() + epoch + "-" + nextNumber.getAndIncrement() + suffix;
  }

  String getPrefix() {
    return getPrefix(task);
  }

  static String getPrefix(TaskId task) {
    return "tasks/" + task + "/";
  }

  void setEpoch(int epoch) {
    this.epoch = epoch;
  }

  /** Releases the local files. Those of uploaded runs remain for the next owner. */
  void close() {
    runs.forEach(Run::release);
  }

  @Override
  public String toString() {
    return task.toString();
  }
}
