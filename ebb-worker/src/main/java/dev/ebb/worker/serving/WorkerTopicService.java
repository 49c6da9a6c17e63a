package dev.ebb.worker.serving;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.context.ClientOutage;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.metrics.WorkerMetrics;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.topic.ClientObserver;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.InputSchedule;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.trace.Tracer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves the partitions whose tasks a worker runs. */
public final class WorkerTopicService extends RoutingTopicService implements AutoCloseable {
  private static final Duration REMOTE_READ_RETRY_DELAY = Duration.ofMillis(5);

  /** Ends the polling of a read whose client may have left. One that has not left retries. */
  private static final Duration REMOTE_READ_TIMEOUT = Duration.ofSeconds(20);

  private final EventLoop loop;
  private final ControlPlane control;

  private final TaskTable table;
  private final ReadBarrier barrier;
  private final IsolationDetector isolation;
  private final WorkerMetrics metrics;
  private final Tracer tracer;

  private final RetentionEnforcer retention;
  private final InputSchedule inputSchedule;
  private final ClientMonitor clients;

  public WorkerTopicService(
      EventLoop loop,
      ControlPlane control,
      TaskTable table,
      ReadBarrier barrier,
      IsolationDetector isolation,
      WorkerMetrics metrics,
      InputSchedule inputSchedule,
      Tracer tracer) {
    super(loop, control);
    this.loop = loop;
    this.control = control;
    this.table = table;
    this.barrier = barrier;
    this.isolation = isolation;
    this.metrics = metrics;
    this.tracer = tracer;
    this.inputSchedule = inputSchedule;

    clients = new ClientMonitor(loop, control, tracer);
    retention = new RetentionEnforcer(loop, control, getPartitionsByTopic(), table::getTask);
  }

  @Override
  public ClientObserver getClientObserver() {
    return clients;
  }

  /** Returns null unless the probes of the clients' path have ever gone unanswered. */
  public @Nullable ClientOutage findLatestClientOutage() {
    return clients.findLatestOutage();
  }

  @Override
  public boolean isSaturated() {
    return metrics.isSaturated();
  }

  @Override
  public boolean isIsolated() {
    return isolation.isIsolated();
  }

  @Override
  public @Nullable TopicSettings findSettings(String topic) {
    return retention.findSettings(topic);
  }

  @Override
  public void close() {
    clients.close();
    retention.close();
  }

  @Override
  public InputSchedule getInputSchedule() {
    return inputSchedule;
  }

  @Override
  public boolean mayOvertakeLoad(TopicDescriptor topic, int partitionCount) {
    Task first = table.getTask(getTaskId(topic, 0));
    return (first == null || first.getInput().getTableFlusher().mayFeedTable())
        && !IntStream.range(0, Math.min(partitionCount, topic.partitionCount()))
            .mapToObj(partition -> getTaskId(topic, partition))
            .allMatch(Set.copyOf(control.listLoadingTasks())::contains);
  }

  @Override
  public boolean isRecovering(TopicDescriptor topic, int partition) {
    return table.isRecovering(getTaskId(topic, partition));
  }

  @Override
  public boolean mayHaveLostBatches(TopicDescriptor topic, int partition) {
    // Both causes make all output offsets of a task jump, and every task has dead letters.
    Task task = findServingTask(topic, partition);
    return task == null
        || Discontinuity.hasSkipped(
            task.getOutputs().getPartition(Pipeline.DEAD_LETTER_TOPIC).getEndOffset());
  }

  @Override
  public void produce(
      TopicDescriptor topic, int partition, ProducerBatch batch, Consumer<ProduceResult> callback) {
    produceForwarded(topic, partition, batch, /* forwarder= */ null, callback);
  }

  @Override
  public void produceForwarded(
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      @Nullable Forwarder forwarder,
      Consumer<ProduceResult> callback) {
    table
        .getArrivals()
        .deliverInput(
            getTaskId(topic, partition)::equals,
            () -> offerBatch(topic, partition, batch, forwarder, callback));
  }

  private void offerBatch(
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      @Nullable Forwarder forwarder,
      Consumer<ProduceResult> callback) {
    Task task = findServingTask(topic, partition);
    if (task == null) {
      callback.accept(new ProduceResult.NotLeader());
      return;
    }
    if (topic.isInput()) {
      task.getInput().upgradeIfInputIsMissing();
    }
    clients.onPartitionRequest();
    tracer.onBatchOffered(task.getId(), batch.sessionId());
    task.admitInput(batch, forwarder, callback);
  }

  @Override
  public void countDiscardedRecords(int recordCount) {
    metrics.addDiscardedRecords(recordCount);
  }

  @Override
  public void fetch(
      TopicDescriptor topic,
      int partition,
      long offset,
      int maxBytes,
      Consumer<FetchResult> callback) {
    clients.onPartitionRequest();
    readPartition(
        topic,
        partition,
        result -> {
          // Records never change, so even a replaced owner may serve them.
          if (result instanceof FetchResult.BeyondEnd) {
            confirmResult(topic, partition, result, callback);
          } else {
            callback.accept(result);
          }
        },
        output -> {
          FetchResult result = readRecords(output, offset, maxBytes);
          if (result instanceof FetchResult.Records records && maxBytes > SAMPLE_BYTES) {
            tracer.onFetch(
                topic.name(),
                getTaskId(topic, partition),
                records.baseOffset() + records.messages().size());
          }
          return result;
        });
  }

  @Override
  public void findOffset(
      TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
    readPartition(
        topic,
        partition,
        result -> {
          if (result instanceof FetchResult.Records found
              && found.baseOffset() == OutputPartition.SEARCH_INCOMPLETE) {
            loop.schedule(
                REMOTE_READ_RETRY_DELAY, () -> findOffset(topic, partition, timestampMs, callback));
          } else {
            confirmResult(topic, partition, result, callback);
          }
        },
        output -> {
          long endOffset = output.findLastRecordEnd();
          return new FetchResult.Records(
              timestampMs == Long.MAX_VALUE
                  ? endOffset
                  : Math.min(endOffset, output.findOffset(timestampMs)),
              List.of(),
              output.getStartOffset(),
              endOffset);
        });
  }

  @Override
  public void countRecordsFrom(
      TopicDescriptor topic, int partition, long offset, LongConsumer callback) {
    readPartition(
        topic,
        partition,
        result -> {
          if (result instanceof FetchResult.Records counted) {
            callback.accept(counted.endOffset());
          }
        },
        output -> new FetchResult.Records(0, List.of(), 0, output.countRecordsFrom(offset)));
  }

  @Override
  public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
    Task task = findServingTask(topic, partition);
    if (task != null) {
      return task.getOutputs().getPartition(topic.name()).watch(callback);
    }
    return loop.schedule(Duration.ZERO, callback);
  }

  private static FetchResult readRecords(OutputPartition output, long offset, int maxBytes) {
    if (offset > output.getEndOffset()) {
      return new FetchResult.BeyondEnd();
    }
    if (output.isForeignOffset(offset)) {
      return new FetchResult.ForeignOffset();
    }
    long firstOffset = Math.max(offset, output.getStartOffset());
    long baseOffset = output.skipGap(firstOffset);
    List<Message> messages = output.read(baseOffset, maxBytes);
    // A reader has caught up if only a gap lies ahead of it.
    long endOffset = messages.isEmpty() ? firstOffset : output.getEndOffset();
    return new FetchResult.Records(baseOffset, messages, output.getStartOffset(), endOffset);
  }

  private void confirmResult(
      TopicDescriptor topic, int partition, FetchResult result, Consumer<FetchResult> callback) {
    Task task = findServingTask(topic, partition);
    if (task == null || result instanceof FetchResult.NotLeader) {
      callback.accept(new FetchResult.NotLeader());
    } else {
      barrier.confirmRead(
          task,
          result,
          confirmed -> callback.accept(confirmed.orElseGet(FetchResult.NotLeader::new)));
    }
  }

  private void readPartition(
      TopicDescriptor topic,
      int partition,
      Consumer<FetchResult> callback,
      Function<OutputPartition, FetchResult> read) {
    pollPartition(
        topic, partition, callback, read, loop.getNanoTime() + REMOTE_READ_TIMEOUT.toNanos());
  }

  private void pollPartition(
      TopicDescriptor topic,
      int partition,
      Consumer<FetchResult> callback,
      Function<OutputPartition, FetchResult> read,
      long deadlineNanos) {
    Task task = findServingTask(topic, partition);
    if (task == null) {
      callback.accept(new FetchResult.NotLeader());
      return;
    }
    FetchResult result;
    try {
      result = read.apply(task.getOutputs().getPartition(topic.name()));
    } catch (StateUnavailableException e) {
      if (loop.getNanoTime() - deadlineNanos > 0) {
        callback.accept(new FetchResult.NotLeader());
        return;
      }
      // Polling, unlike waiting for the store, also ends if the task leaves meanwhile.
      loop.schedule(
          REMOTE_READ_RETRY_DELAY,
          () -> pollPartition(topic, partition, callback, read, deadlineNanos));
      return;
    }
    callback.accept(result);
  }

  private @Nullable Task findServingTask(TopicDescriptor topic, int partition) {
    Task task = table.getTask(getTaskId(topic, partition));
    return task != null && task.isServing() ? task : null;
  }
}
