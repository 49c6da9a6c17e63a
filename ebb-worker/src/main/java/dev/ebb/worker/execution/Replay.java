package dev.ebb.worker.execution;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.operator.CallGuard;
import dev.ebb.runtime.operator.SkippedCall;
import dev.ebb.worker.context.TaskLifecycle;
import dev.ebb.worker.context.TaskLifecycle.Phase;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.BlockChangelog;
import dev.ebb.worker.format.LogRecord;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.InputPositions;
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
  private final TaskId task;
  private final TaskLifecycle lifecycle;
  private final Inbox inbox;
  private final InputPositions positions;
  private final TaskOutputs outputs;
  private final CallGuard callGuard;
  private final Runnable scheduleTask;
  private final Runnable onLossAccepted;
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

  public Replay(
      TaskId task,
      TaskLifecycle lifecycle,
      Inbox inbox,
      InputPositions positions,
      TaskOutputs outputs,
      CallGuard callGuard,
      Runnable scheduleTask,
      Runnable onLossAccepted) {
    this.task = task;
    this.lifecycle = lifecycle;
    this.inbox = inbox;
    this.positions = positions;
    this.outputs = outputs;
    this.callGuard = callGuard;
    this.scheduleTask = scheduleTask;
    this.onLossAccepted = onLossAccepted;
    maxSeriesBase = inbox.getReleasedEndNumber();
    changelogEndNumber = maxSeriesBase;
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

  public boolean isSpeculative() {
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
        block.inputs().forEach(positions::advance);
        inbox.addLogged(block);
      }
    }
    onStarved = readMore;
    scheduleTask.run();
  }

  /** Declares that the task has all its blocks. It runs once it has processed them. */
  public void markEndOfLog() {
    if (lifecycle.getPhase() == Phase.REPLAYING) {
      lifecycle.setPhase(Phase.CATCHING_UP);
      if (onServing != null) {
        advance();
      }
      scheduleTask.run();
    }
  }

  /** Relaxes the replay of a task that does not serve yet, and continues it if it had stopped. */
  public void grantOverride(RecoveryOverride granted) {
    waiver = granted;
    if (granted != RecoveryOverride.NONE) {
      callGuard.allowDivergence();
    }
    if (lifecycle.tryContinue(granted)) {
      scheduleTask.run();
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
  public boolean hasReadPast(Block block) {
    return checksumsByBlock.ceilingKey(block.number()) != null;
  }

  /**
   * Returns the version that ran {@code block} according to the log, or else {@code
   * defaultVersion}.
   */
  public int getVersion(Block block, int defaultVersion) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums == null ? defaultVersion : checksums.version();
  }

  /** Returns whether an earlier owner has processed {@code block}, and logged the result. */
  public boolean hasChecksums(Block block) {
    return findChecksums(block) != null;
  }

  /** Returns null unless an earlier owner has logged the block's checksums. */
  public @Nullable List<SkippedCall> findSkippedCalls(Block block) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums == null ? null : checksums.skippedCalls();
  }

  /** Returns whether the log has effects of {@code block} that fit the task's store. */
  public boolean hasChangelog(Block block) {
    LogRecord.Checksums checksums = findChecksums(block);
    return checksums != null
        && checksums.effects() != null
        && checksums.effects().baseBlockNumber() <= maxSeriesBase
        && block.number() == changelogEndNumber;
  }

  public BlockChangelog takeChangelog(Block block) {
    changelogEndNumber++;
    LogRecord.Checksums checksums = Objects.requireNonNull(checksumsByBlock.remove(block.number()));
    return Objects.requireNonNull(checksums.effects());
  }

  /** Returns the block's checksums from an earlier owner's log, or null if it has none. */
  public int @Nullable [] takeChecksums(Block block) {
    if (checksumsByBlock.isEmpty()) {
      hasNewChecksums = true;
      return null;
    }
    LogRecord.Checksums checksums = checksumsByBlock.get(block.number());
    hasNewChecksums |= checksums == null;
    checksumsByBlock.headMap(block.number(), true).clear();
    return checksums == null ? null : checksums.values();
  }

  /** Runs {@code onAccepted} if the checksums match, and otherwise only under a waiver. */
  public void verifyChecksums(
      Block block, Chain chain, int[] expected, int[] actual, Runnable onAccepted) {
    if (block.lacksSliceRecords() && waiver != RecoveryOverride.LOSS) {
      lifecycle.stop(
          "block " + block.number() + " needs a later checkpoint",
          RecoveryOverride.LOSS,
          onAccepted);
      return;
    }
    int divergentStage = Arrays.mismatch(expected, actual);
    if (divergentStage < 0 || waiver != RecoveryOverride.NONE) {
      onAccepted.run();
      return;
    }
    lifecycle.stop(
        "the replay of block "
            + block.number()
            + " gave other outputs "
            + describeDivergence(chain, divergentStage),
        RecoveryOverride.DIVERGENCE,
        onAccepted);
  }

  /** Asks for more records, or ends the replay, once the task has processed all that it can. */
  public void advance() {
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
      callGuard.expectLoggedSkips();
    }
  }

  private void finish() {
    if (waiver == RecoveryOverride.NONE) {
      lifecycle.setPhase(Phase.RUNNING);
      Optional.ofNullable(onServing).ifPresent(Runnable::run);
      return;
    }
    if (outputs.trySkipAhead(task.chain(), this::advance)) {
      lifecycle.setPhase(Phase.AWAITING_CHECKPOINT);
      positions.skipAhead();
      if (waiver == RecoveryOverride.LOSS) {
        onLossAccepted.run();
      }
    }
  }
}
