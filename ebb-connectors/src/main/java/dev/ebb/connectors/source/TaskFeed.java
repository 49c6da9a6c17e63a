package dev.ebb.connectors.source;

import dev.ebb.api.Message;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.gateway.batch.DecodedBatch;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.SourceBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Offers one source's inputs to its task without waiting for their acknowledgements. Each stores
 * the source's position, and their sequence numbers keep them in order. They are valid only while
 * nothing else writes for that source, so a feed ends with its task's epoch or at an unexpected
 * answer.
 */
final class TaskFeed {
  /** Offers a batch to the task, and calls back once. */
  interface Task {
    void offerBatch(ProducerBatch batch, Consumer<ProduceResult> callback);
  }

  private record Input(
      ProducerBatch batch,
      long readOffset,
      long offset,
      int recordCount,
      long heapBytes,
      Cancellable cacheEntry) {}

  private final Task task;
  private final PendingBatches pendingBatches;
  private final SourceBudget budget;
  private final long producerId;
  private final Runnable onAnswer;
  private final ArrayDeque<Input> unacknowledged = new ArrayDeque<>();
  private int nextSequence;
  private int unansweredCount;
  private long unacknowledgedBytes;
  private long acknowledgedOffset = SourceWriter.NO_OFFSET;
  private long acknowledgedRecords;
  private boolean isRefused;
  private boolean hasEnded;

  /** {@code onAnswer} must not call the feed, since the task is in the middle of its own work. */
  TaskFeed(
      Task task,
      PendingBatches pendingBatches,
      SourceBudget budget,
      long producerId,
      Runnable onAnswer) {
    this.task = task;
    this.pendingBatches = pendingBatches;
    this.budget = budget;
    this.producerId = producerId;
    this.onAnswer = onAnswer;
  }

  /**
   * Calls {@code callback} with the stored position, or with nothing if the task has too many
   * sources.
   */
  void readPosition(Consumer<Optional<SourcePosition>> callback) {
    task.offerBatch(
        SourceWriter.createQuery(producerId),
        result -> {
          if (result instanceof ProduceResult.Position stored) {
            nextSequence = stored.nextSequence();
            SourcePosition position = SourcePosition.decode(SourceWriter.toPosition(stored));
            acknowledgedOffset = position.offset();
            callback.accept(Optional.of(position));
          } else if (result instanceof ProduceResult.OutcomeUnknown) {
            callback.accept(Optional.empty());
          } else {
            hasEnded = true;
          }
          onAnswer.run();
        });
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean hasRoom() {
    return !hasEnded && !isRefused && budget.hasRoom(unacknowledgedBytes);
  }

  /**
   * Returns the offset up to which the task durably has the source, or {@link
   * SourceWriter#NO_OFFSET}.
   */
  long getAcknowledgedOffset() {
    return acknowledgedOffset;
  }

  long takeAcknowledgedRecords() {
    long count = acknowledgedRecords;
    acknowledgedRecords = 0;
    return count;
  }

  /**
   * Returns the offset before which all records are acknowledged, given that those before {@code
   * readOffset} are sent. Their rows are then in all copies of their tables.
   */
  long findFlushedOffset(long readOffset) {
    return unacknowledged.isEmpty() ? readOffset : unacknowledged.getFirst().readOffset;
  }

  /**
   * Sends {@code chunk}, which may be empty, and moves the source from {@code readOffset} to {@code
   * end}.
   */
  void sendChunk(ChunkBuilder chunk, SourceReport report, long readOffset, SourcePosition end) {
    List<Message> messages = chunk.getMessages();
    ProducerBatch batch =
        SourceWriter.createBatch(
            producerId,
            nextSequence,
            end.encode(),
            messages.size(),
            new SourceBatch(report, chunk.concatenateBatches()));
    nextSequence = batch.getEndSequence();
    Cancellable cacheEntry =
        chunk.isEmpty()
            ? () -> {}
            : pendingBatches.cacheRecords(
                new DecodedBatch(batch.payload(), messages, chunk.getHeapBytes()));
    var input =
        new Input(
            batch, readOffset, end.offset(), messages.size(), chunk.getHeapBytes(), cacheEntry);
    unacknowledged.add(input);
    addBytes(input.heapBytes);
    offerInput(input);
  }

  /** Offers the inputs again that the task had no capacity for, once it has answered all. */
  void resendRefusedInputs() {
    if (isRefused && unansweredCount == 0 && !hasEnded) {
      isRefused = false;
      List.copyOf(unacknowledged).forEach(this::offerInput);
    }
  }

  void close() {
    hasEnded = true;
    unacknowledged.forEach(input -> input.cacheEntry.cancel());
    unacknowledged.clear();
    addBytes(-unacknowledgedBytes);
  }

  private void offerInput(Input input) {
    unansweredCount++;
    task.offerBatch(input.batch, result -> handleResult(input, result));
  }

  private void handleResult(Input input, ProduceResult result) {
    unansweredCount--;
    if (result instanceof ProduceResult.Acknowledged(long baseOffset)
        && baseOffset >= 0
        && input.equals(unacknowledged.peekFirst())) {
      unacknowledged.removeFirst().cacheEntry.cancel();
      addBytes(-input.heapBytes);
      acknowledgedOffset = input.offset;
      acknowledgedRecords += input.recordCount;
    } else if (result instanceof ProduceResult.Refused
        || (isRefused && result instanceof ProduceResult.AfterGap)) {
      isRefused = true;
    } else {
      hasEnded = true;
    }
    onAnswer.run();
  }

  private void addBytes(long heapBytes) {
    unacknowledgedBytes += heapBytes;
    budget.addBytes(heapBytes);
  }
}
