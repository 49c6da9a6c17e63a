package dev.ebb.worker.ingress;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.TablePaths;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.worker.context.FlushRequest;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.output.Outbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the rows that a task's inputs have caused are in the logs of all copies of their
 * tables. A reader's acknowledgement shows that. A task that must first process its slices is then
 * asked to flush in turn. Nothing of this is stored, since a new owner can ask again.
 */
public final class TableFlusher {
  private static final long RETRY_NANOS = Duration.ofMillis(250).toNanos();

  private record SentRequest(FlushRequest request, long endSequence, long sendNanos) {}

  private static final class ReceivedRequest {
    final FlushRequest request;
    final long endBlockNumber;
    Runnable onFlushed = () -> {};
    @Nullable List<Outbox.Mark> marks;

    ReceivedRequest(FlushRequest request, long endBlockNumber) {
      this.request = request;
      this.endBlockNumber = endBlockNumber;
    }
  }

  private final TaskContext task;
  private final BlockExecutor executor;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Map<TaskId, Long> flushedEndsByTarget = new HashMap<>();
  private final Map<TaskId, SentRequest> sentByTarget = new HashMap<>();
  private final Map<TaskId, ReceivedRequest> receivedBySource = new LinkedHashMap<>();
  private TablePaths.Targets targets = new TablePaths.Targets(Set.of(), Set.of());
  private Set<String> awaitedTables = Set.of();
  private boolean feedsTable;
  private int pathsVersion;

  TableFlusher(TaskContext task, BlockExecutor executor) {
    this.task = task;
    this.executor = executor;
    inbox = task.inbox();
    outbox = task.outbox();
  }

  /** Takes a request to this task, which must be running. */
  public void onRequest(FlushRequest request, Runnable onFlushed) {
    task.sleep().wakeUp();
    ReceivedRequest received = receivedBySource.get(request.source());
    if (received == null || !received.request.equals(request)) {
      received = new ReceivedRequest(request, inbox.getNextBlockNumber());
      receivedBySource.put(request.source(), received);
    }
    received.onFlushed = onFlushed;
    answerRequests();
  }

  /** Takes the answer to a request of this task. */
  public void onFlushed(FlushRequest request) {
    SentRequest sent = sentByTarget.get(request.target());
    if (sent != null && sent.request.equals(request)) {
      sentByTarget.remove(request.target());
      flushedEndsByTarget.put(request.target(), sent.endSequence);
      task.onUnblocked().run();
    }
  }

  /** Returns false if the task's chain is known to send no input to a table. */
  public boolean mayFeedTable() {
    return !tryUpdatePaths() || feedsTable;
  }

  public boolean hasRequests() {
    return !receivedBySource.isEmpty();
  }

  void answerRequests() {
    if (!receivedBySource.isEmpty()) {
      receivedBySource.values().removeIf(this::tryAnswerRequest);
    }
  }

  /**
   * Returns whether the outbox has all rows of the released blocks, and their targets are known.
   */
  boolean canMarkRows() {
    return tryUpdatePaths() && (targets.chains().isEmpty() || !executor.hasUnfinishedWork());
  }

  /**
   * Returns whether producers must wait, because their records would reach a table that is being
   * loaded.
   */
  boolean isAwaitingTable() {
    return !tryUpdatePaths()
        || (!awaitedTables.isEmpty()
            && awaitedTables.stream().anyMatch(task.pipeline().mayBeLoadingTable()));
  }

  /** Returns whether {@code marks} are flushed, and otherwise sends the requests that are due. */
  boolean pollMarks(List<Outbox.Mark> marks) {
    boolean isFlushed = true;
    for (Outbox.Mark mark : marks) {
      isFlushed &= mark.isAcknowledged() && pollTarget(mark);
    }
    return isFlushed;
  }

  /** Returns false until the task's version is loaded. */
  private boolean tryUpdatePaths() {
    if (pathsVersion != executor.getVersion()) {
      Topology topology =
          task.pipeline()
              .versions()
              .findTopology(executor.getVersion(), executor.getBinding().getCoreIndex());
      if (topology == null) {
        return false;
      }
      pathsVersion = executor.getVersion();
      TablePaths paths = topology.graph().getTablePaths();
      targets = paths.getTargets(task.id().chain());
      awaitedTables = paths.getAwaitedTables(task.id().chain());
      feedsTable = !paths.listFedTables(topology.getChain(task.id())).isEmpty();
      outbox.setTableChains(targets.chains());
    }
    return true;
  }

  private boolean pollTarget(Outbox.Mark mark) {
    TaskId target = mark.channel().getTarget();
    if (!targets.writerChains().contains(target.chain())
        || flushedEndsByTarget.getOrDefault(target, 0L) >= mark.endSequence()) {
      return true;
    }
    long nowNanos = task.loop().getNanoTime();
    SentRequest sent = sentByTarget.get(target);
    if (sent == null) {
      var request = new FlushRequest(task.id(), target, task.loop().getRandom().nextLong());
      sendRequest(new SentRequest(request, mark.channel().getAcknowledgedEnd(), nowNanos));
    } else if (nowNanos - sent.sendNanos > RETRY_NANOS) {
      sendRequest(new SentRequest(sent.request, sent.endSequence, nowNanos));
    }
    return false;
  }

  private void sendRequest(SentRequest sent) {
    sentByTarget.put(sent.request.target(), sent);
    task.worker().flushRequester().accept(sent.request);
  }

  private boolean tryAnswerRequest(ReceivedRequest received) {
    if (received.marks == null
        && received.endBlockNumber <= inbox.getReleasedEndNumber()
        && canMarkRows()) {
      // A slice has reached its key's task, so nothing waits for the cycles within the chain.
      received.marks =
          outbox.markTableChannels().stream()
              .filter(mark -> mark.channel().getTarget().chain() != task.id().chain())
              .toList();
    }
    if (received.marks == null || !pollMarks(received.marks)) {
      return false;
    }
    received.onFlushed.run();
    return true;
  }
}
