package dev.ebb.worker.execution;

import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.runtime.call.SkippedCall;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.context.Signal;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.context.TaskLifecycle;
import dev.ebb.worker.context.TaskLifecycle.Phase;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.BlockChangelog;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.format.ReplacementCount;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.output.TaskOutputs;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a task the logs of its earlier owners, and detects nondeterministic user code. A block's
 * outputs leave only once their checksums are in the log, so a replay can compare its own with
 * every output that anyone may have seen.
 */
public final class Replay {
  private final TaskContext task;
  private final TaskLifecycle lifecycle;
  private final Inbox inbox;
  private final TaskOutputs outputs;
  private final ExecutorBinding binding;
  private final Signal onLogAdvanced = new Signal();
  private final NavigableMap<Long, LogRecord.Checksums> checksumsByBlock = new TreeMap<>();

  /** The latest series of changelogs that fits the store from which the replay starts. */
  private long maxSeriesBase;

  /** The block after those that were repeated from their effects, which must be the first ones. */
  private long changelogEndNumber;

  private RecoveryOverride waiver = RecoveryOverride.NONE;
  private @Nullable Runnable onStarved;
  private @Nullable Runnable onServing;
  private boolean isSpeculative;
  private boolean hasNewChecksums;

  Replay(TaskContext task, TaskOutputs outputs, ExecutorBinding binding) {
    this.task = task;
    this.outputs = outputs;
    this.binding = binding;
    lifecycle = task.lifecycle();
    inbox = task.inbox();
    maxSeriesBase = inbox.getReleasedEndNumber();
    changelogEndNumber = maxSeriesBase;
  }

  /** Returns the signal that the task needs a turn, since its replay can continue. */
  Signal onLogAdvanced() {
    return onLogAdvanced;
  }

  /**
   * Applies no series of changelogs after {@code seriesBase}. A standby's store fits only the
   * series that its cut has named: a later one can start between the same two blocks, on another
   * store.
   */
  public void startFromStandby(long seriesBase) {
    maxSeriesBase = seriesBase;
  }

  /** A speculative replay runs while the task's owner is only suspected. */
  public void setSpeculative(boolean isSpeculative) {
    this.isSpeculative = isSpeculative;
  }

  boolean isSpeculative() {
    return isSpeculative;
  }

  /** Ends the replay as soon as {@link #finishBefore} can, and then runs {@code onServing}. */
  public void serveBeforeBacklog(Runnable onServing) {
    this.onServing = onServing;
  }

  /** Adds records from an earlier owner's log, and runs {@code readMore} when it needs more. */
  public void addRecords(List<LogRecord> records, Runnable readMore) {
    records.stream().flatMap(record -> record.checksums().stream()).forEach(this::addChecksums);
    for (Block block : records.stream().flatMap(record -> record.blocks().stream()).toList()) {
      if (block.number() > inbox.getNextBlockNumber() && waiver != RecoveryOverride.LOSS) {
        lifecycle.stop(
            "the log lacks block " + inbox.getNextBlockNumber(),
            RecoveryOverride.LOSS,
            () -> addRecords(records, readMore));
        return;
      }
      if (block.number() >= inbox.getNextBlockNumber()) {
        block.inputs().forEach(task.positions()::advance);
        inbox.addLogged(block);
      }
    }
    onStarved = readMore;
    onLogAdvanced.run();
  }

  /** Declares that the task has all its blocks. It runs once it has processed them. */
  public void markEndOfLog() {
    if (lifecycle.getPhase() == Phase.REPLAYING) {
      lifecycle.enterPhase(Phase.CATCHING_UP);
      if (onServing != null) {
        advance();
      }
      onLogAdvanced.run();
    }
  }

  /** Relaxes the replay of a task that does not serve yet, and continues it if it had stopped. */
  public void grantOverride(RecoveryOverride granted) {
    waiver = granted;
    if (granted != RecoveryOverride.NONE) {
      task.callGuard().allowDivergence();
    }
    if (lifecycle.tryContinue(granted)) {
      onLogAdvanced.run();
    }
  }

  /** Returns whether the task has only repeated earlier owners' work, and so has logged nothing. */
  public boolean isOnlyRepeating() {
    return switch (lifecycle.getPhase()) {
      case REPLAYING, CATCHING_UP, STOPPED -> !hasNewChecksums;
      case AWAITING_CHECKPOINT, RUNNING, FROZEN, CLOSED -> false;
    };
  }

  /**
   * Ends the replay before {@code next} if no earlier owner has logged a result from there on. The
   * remaining blocks are then an ordinary backlog, which a checkpoint can hold.
   */
  public void finishBefore(Block next) {
    if (lifecycle.getPhase() == Phase.CATCHING_UP
        && waiver == RecoveryOverride.NONE
        && !hasReadPast(next)) {
      finish();
    }
  }

  /** Returns whether the log has been read far enough to hold the block's checksums, if any. */
  boolean hasReadPast(Block block) {
    return checksumsByBlock.ceilingKey(block.number()) != null;
  }

  /**
   * Returns the version that ran {@code block} according to the log, or else {@code
   * defaultVersion}.
   */
  int getVersion(Block block, int defaultVersion) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums == null ? defaultVersion : checksums.version();
  }

  /** Returns whether an earlier owner has processed {@code block}, and logged the result. */
  boolean hasChecksums(Block block) {
    return findChecksums(block) != null;
  }

  /** Returns null unless an earlier owner has logged the block's checksums. */
  @Nullable List<SkippedCall> findSkippedCalls(Block block) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums == null ? null : checksums.skippedCalls();
  }

  /** Returns null unless an earlier owner has logged the block's checksums. */
  @Nullable List<ReplacementCount> findReplacementCounts(Block block) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums == null ? null : checksums.replacementCounts();
  }

  /** Returns whether the log has effects of {@code block} that fit the task's store. */
  boolean hasChangelog(Block block) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums != null
        && checksums.effects() != null
        && checksums.effects().baseBlockNumber() <= maxSeriesBase
        && block.number() == changelogEndNumber;
  }

  BlockChangelog takeChangelog(Block block) {
    changelogEndNumber++;
    LogRecord.Checksums checksums = Objects.requireNonNull(checksumsByBlock.remove(block.number()));
    return Objects.requireNonNull(checksums.effects());
  }

  /** Returns whether the task's phase lets it process {@code block}. */
  boolean allowsProcessing(Block block) {
    if (task.spill().isHalted() && !hasChecksums(block)) {
      return false;
    }
    return switch (lifecycle.getPhase()) {
      case REPLAYING -> hasReadPast(block);
      case CATCHING_UP, RUNNING -> true;
      case AWAITING_CHECKPOINT, FROZEN, STOPPED, CLOSED -> false;
    };
  }

  /**
   * Compares the {@code actual} checksums of a processed block with an earlier owner's, if any. If
   * they differ, the task stops until it gets a waiver, and must then call this again.
   */
  boolean tryAcceptBlock(Block block, Topology topology, int[] actual) {
    LogRecord.Checksums expected = findChecksums(block);
    if (expected == null) {
      hasNewChecksums = true;
    } else if (block.lacksSliceRecords() && waiver != RecoveryOverride.LOSS) {
      lifecycle.stop(
          "block " + block.number() + " needs a later checkpoint", RecoveryOverride.LOSS, () -> {});
      return false;
    } else if (waiver == RecoveryOverride.NONE && !Arrays.equals(expected.values(), actual)) {
      String location =
          describeDivergence(
              topology.getChain(task.id()), Arrays.mismatch(expected.values(), actual));
      lifecycle.stop(
          "the replay of block " + block.number() + " gave other outputs " + location,
          RecoveryOverride.DIVERGENCE,
          () -> {});
      return false;
    }
    if (!checksumsByBlock.isEmpty()) {
      checksumsByBlock.headMap(block.number(), true).clear();
    }
    return true;
  }

  /** Asks for more records, or ends the replay, once the task has processed all that it can. */
  void advance() {
    Block block = inbox.peekUnprocessed();
    Runnable readMore = onStarved;
    if (lifecycle.getPhase() == Phase.CATCHING_UP && block == null) {
      finish();
    } else if (lifecycle.getPhase() == Phase.CATCHING_UP && block != null && onServing != null) {
      finishBefore(block);
    } else if (lifecycle.getPhase() == Phase.REPLAYING
        && readMore != null
        && (block == null || !hasReadPast(block))) {
      onStarved = null;
      readMore.run();
    }
  }

  private static String describeDivergence(Chain chain, int checksumIndex) {
    return checksumIndex < chain.stages().size()
        ? "at stage '%s'; that stage or an earlier one is not deterministic"
            .formatted(chain.stages().get(checksumIndex).name())
        : "in the dead letters of removed stages or of failed replays";
  }

  private LogRecord.@Nullable Checksums findChecksums(Block block) {
    return checksumsByBlock.isEmpty() ? null : checksumsByBlock.get(block.number());
  }

  private void addChecksums(LogRecord.Checksums checksums) {
    checksumsByBlock.put(checksums.blockNumber(), checksums);
    if (!checksums.skippedCalls().isEmpty()) {
      task.callGuard().expectLoggedSkips();
    }
  }

  private void finish() {
    if (waiver == RecoveryOverride.NONE) {
      lifecycle.enterPhase(Phase.RUNNING);
      Optional.ofNullable(onServing).ifPresent(Runnable::run);
      return;
    }
    if (outputs.trySkipAhead(task.id().chain(), this::advance)) {
      lifecycle.enterPhase(Phase.AWAITING_CHECKPOINT);
      task.positions().skipAhead();
      if (waiver == RecoveryOverride.LOSS) {
        binding.recordAcceptedLoss(task.loop().getWallTimeMs());
      }
    }
  }
}
