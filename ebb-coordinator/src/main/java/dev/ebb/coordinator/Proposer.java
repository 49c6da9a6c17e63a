package dev.ebb.coordinator;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.consensus.Consensus;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits one leader's commands in the order of submission. Those that arrive while an entry is in
 * flight share the next entry.
 */
final class Proposer implements MetadataClient, AutoCloseable {
  /** Changes nothing, since the recorded totals never decrease. */
  static final Command NO_OPERATION = new Command.RecordUsage(0, 0);

  static final Codec<List<Command>> ENTRY_CODEC =
      new VersionedCodec<>(
          "coordinator log entry",
          8,
          level -> Codecs.ofList(new RevisionCodec<>(Command.class, level)),
          Map.of());
  static final Codec<List<Outcome>> RESULT_CODEC =
      new VersionedCodec<>(
          "the outcomes of an entry",
          1,
          level -> Codecs.ofList(new RevisionCodec<>(Outcome.class, level)),
          Map.of());

  private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);
  private static final int MAX_BATCH_SIZE = 512;

  /** With one more command, of about 1 MiB at most, an entry stays within Ratis's 2 MiB. */
  private static final int BATCH_BYTES = 512 << 10;

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /**
   * An entry costs every coordinator a sync and several messages, so periodic commands share one.
   */
  private static final Duration PERIODIC_COMMAND_INTERVAL = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Consensus consensus;
  private final ClusterState state;
  private final Queue<Proposal> queue = new ArrayDeque<>();
  private boolean isPausing;
  private boolean hasUrgentCommand;
  private boolean isCommitting;
  private long commitStartNanos;
  private boolean isClosed;

  private record Proposal(Command command, Consumer<Outcome> onOutcome) {}

  Proposer(EventLoop loop, Consensus consensus, ClusterState state) {
    this.loop = loop;
    this.consensus = consensus;
    this.state = state;
  }

  /** Calls {@code onOutcome} after the command is applied, unless this leadership ends first. */
  void propose(Command command, Consumer<Outcome> onOutcome) {
    queue.add(new Proposal(command, onOutcome));
    hasUrgentCommand |= !isPeriodic(command);
    scheduleNextBatch();
  }

  /** Proposes a command whose caller learns of its effect from the state. */
  void propose(Command command) {
    propose(command, outcome -> LOG.debug("{}: {}", command, outcome));
  }

  /** Returns the time for which the entry in flight has waited, or 0. */
  Duration getCommitDelay() {
    return Duration.ofNanos(isCommitting ? loop.getNanoTime() - commitStartNanos : 0);
  }

  int getQueueLength() {
    return queue.size();
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    var outcome = new CompletableFuture<Outcome>();
    propose(command, outcome::complete);
    return outcome;
  }

  @Override
  public Collection<Member> getMembers() {
    return state.getMembership().getMembers();
  }

  @Override
  public @Nullable Member getMember(NodeId node) {
    return state.getMembership().getMember(node);
  }

  @Override
  public CompletableFuture<Optional<LogMetadata>> describeLog(Incarnation writer) {
    return CompletableFuture.completedFuture(Optional.ofNullable(state.getLog(writer)));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Leaves out RecordUsage, since followers count on from the time at which they apply it. */
  private boolean isPeriodic(Command command) {
    return command instanceof Command.CommitCheckpoints
        || command instanceof Command.RecordRate
        || command instanceof Command.RecordCosts
        || command instanceof Command.RecordClock
        || (command instanceof Command.ChangeLog(LogCommand change) && isPeriodic(change));
  }

  /** A writer waits for a new segment only if it has no open one on the same replicas. */
  private boolean isPeriodic(LogCommand change) {
    if (!(change instanceof LogCommand.RegisterSegment registration)) {
      return change.isOutcomeIgnored();
    }
    LogMetadata log = state.getLog(change.writer());
    return log != null
        && log.segments().stream()
            .anyMatch(
                segment -> segment.isOpen() && segment.replicas().equals(registration.replicas()));
  }

  private void scheduleNextBatch() {
    if (!isCommitting && !queue.isEmpty() && (hasUrgentCommand || !isPausing)) {
      isCommitting = true;
      commitStartNanos = loop.getNanoTime();
      loop.execute(this::commitNextBatch);
    }
  }

  private void endPause() {
    isPausing = false;
    scheduleNextBatch();
  }

  private void commitNextBatch() {
    var batch = new ArrayList<Proposal>();
    int sizeBytes = 0;
    while (!queue.isEmpty() && batch.size() < MAX_BATCH_SIZE && sizeBytes < BATCH_BYTES) {
      batch.add(queue.remove());
      sizeBytes += ENTRY_CODEC.toByteArray(List.of(batch.getLast().command())).length;
    }
    hasUrgentCommand = !queue.isEmpty();
    if (!isPausing) {
      isPausing = true;
      loop.schedule(PERIODIC_COMMAND_INTERVAL, this::endPause);
    }
    commit(batch);
  }

  private void commit(List<Proposal> batch) {
    if (isClosed) {
      return;
    }
    loop.whenComplete(
        consensus.propose(ENTRY_CODEC.toByteArray(batch.stream().map(Proposal::command).toList())),
        result -> {
          List<Outcome> outcomes = RESULT_CODEC.fromByteArray(result);
          for (int i = 0; i < batch.size() && !isClosed; i++) {
            batch.get(i).onOutcome().accept(outcomes.get(i));
          }
          isCommitting = false;
          scheduleNextBatch();
        },
        failure -> {
          LOG.debug("Retrying {} commands", batch.size(), failure);
          loop.schedule(RETRY_DELAY, () -> commit(batch));
        });
  }
}
