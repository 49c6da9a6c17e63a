package dev.ebb.worker.ingress;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.execution.BlockExecutor;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.forwarding.ForwardedProducers;
import dev.ebb.worker.forwarding.Forwarder;
import dev.ebb.worker.ingress.SpillKeyCheck.Verdict;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.input.ProducerTable;
import dev.ebb.worker.output.Outbox;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.SourcePayload;
import dev.ebb.worker.topic.TimestampRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A task's unanswered producer batches. A batch may wait for capacity; once admitted, it is
 * acknowledged when it has been processed, and its records for other partitions' keys are in those
 * tasks' logs, and its tables' rows in the logs of all copies. Whatever the client sends after the
 * acknowledgement is thus ordered after it.
 */
public final class Ingress {
  /** A waiting batch blocks the later responses on its connection, so it cannot wait long. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /** An answer this late holds the producer back, as it may have only five requests in flight. */
  private static final long THROTTLING_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * A redirected Kafka producer resends its up to five batches one at a time. A task's first
   * commits therefore start at once, or each of those would add a flush interval to the pause.
   */
  private static final int EARLY_ROUND_COUNT = 6;

  private record Request(
      Input.Produced input, long arrivalNanos, Consumer<ProduceResult> callback) {
    /** A connector says itself when its sources are idle. */
    boolean isFromOrdinaryProducer() {
      return input.recordCount() > 0 && input.batch().producerId() >= ProducerBatch.NO_PRODUCER_ID;
    }
  }

  private record Unprocessed(Request request, ProduceResult result, long endBlockNumber) {}

  private record InTransit(
      Request request, ProduceResult result, List<Outbox.Mark> marks, List<Outbox.Mark> rowMarks) {}

  private final TaskContext task;
  private final BlockExecutor executor;
  private final Admission admission;
  private final TableFlusher flusher;
  private final SpillKeyCheck spillKeyCheck;
  private final ProducerTable producers;
  private final Inbox inbox;
  private final Outbox outbox;
  private final StallTracker stalls;
  private final ForwardedProducers forwardedProducers;
  private final DirectProducers directProducers;
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();
  private final ArrayDeque<Unprocessed> unprocessed = new ArrayDeque<>();
  private final ArrayDeque<InTransit> inTransit = new ArrayDeque<>();

  /** The batches of a halted task, which are acknowledged once they are durable. */
  private final ArrayDeque<Request> spilled = new ArrayDeque<>();

  private final DuplicateBatches duplicates = new DuplicateBatches();
  private final long creationNanos;

  /** When a batch last waited for capacity. */
  private long lastBlockedNanos;

  /** When the latest durable probe of the log was appended. */
  private long ownershipConfirmedNanos;

  private boolean isProbingLog;
  private long admittedRecords;
  private long latestTimestampMs;
  private int earlyRoundCount;
  private boolean hasThrottled;

  Ingress(
      TaskContext task,
      BlockExecutor executor,
      Admission admission,
      TableFlusher flusher,
      SpillKeyCheck spillKeyCheck,
      StallTracker stalls) {
    this.task = task;
    this.executor = executor;
    this.admission = admission;
    this.flusher = flusher;
    this.spillKeyCheck = spillKeyCheck;
    this.stalls = stalls;
    producers = task.positions().getProducers();
    inbox = task.inbox();
    outbox = task.outbox();
    forwardedProducers = new ForwardedProducers(task.worker().forwarderMonitor());
    directProducers = new DirectProducers(task.worker().clients()::findLatestOutage);
    creationNanos = task.loop().getNanoTime();
    lastBlockedNanos = creationNanos - 1;
    ownershipConfirmedNanos = creationNanos - 1;
  }

  /** Queues a batch, whose {@code forwarder} is null if it has come directly. */
  public void offer(
      ProducerBatch batch, @Nullable Forwarder forwarder, Consumer<ProduceResult> callback) {
    task.sleep().wakeUp();
    boolean tracksProducers = executor.tracksProducers();
    EventLoop loop = task.loop();
    task.worker().metrics().addClientBytes(batch.payload().length());
    // A connection may outlast the task's stay here, whose end redirects admitted batches.
    ProducerBatch logged =
        batch.withSession(Long.hashCode(batch.sessionId() + creationNanos), batch.lastRecord());
    var request =
        new Request(
            new Input.Produced(logged, loop.getWallTimeMs(), tracksProducers && forwarder != null),
            loop.getNanoTime(),
            callback);
    if (request.isFromOrdinaryProducer()) {
      forwardedProducers.recordBatch(
          logged.getSenderId(), batch.getSenderId(), tracksProducers ? forwarder : null);
      if (tracksProducers && forwarder == null && batch.payload().length() > 0) {
        long sendTimeMs = task.worker().batchDecoder().peekTimestamps(batch.payload()).firstMs();
        directProducers.recordBatch(
            logged.getSenderId(), loop.getWallTimeMs() - sendTimeMs, getMonotonicMs());
      } else if (tracksProducers && forwarder != null) {
        directProducers.recordForwardedBatch(logged.getSenderId());
      }
    }
    waiting.add(request);
    advance();
  }

  /** Moves each batch on as far as the task's progress allows. */
  public void advance() {
    while (!waiting.isEmpty()) {
      Verdict verdict = checkKeysIfSpilling(waiting.getFirst());
      if (verdict == Verdict.PENDING) {
        break;
      }
      boolean canAdmit = verdict == Verdict.OWN_KEYS && hasCapacity();
      if (canAdmit && tryAdmitFirst()) {
        continue;
      }
      if (verdict == Verdict.OWN_KEYS && getAgeNanos(waiting.getFirst()) <= MAX_WAIT_NANOS) {
        if (!canAdmit) {
          lastBlockedNanos = task.loop().getNanoTime();
        }
        break;
      }
      recordRefusal(waiting.getFirst());
      answer(waiting.removeFirst(), new ProduceResult.Refused());
    }
    if (waiting.isEmpty()) {
      spillKeyCheck.finishBatch();
    }
    flusher.answerRequests();
    boolean canMarkRows = flusher.canMarkRows();
    List<Outbox.Mark> marks = null;
    List<Outbox.Mark> rowMarks = List.of();
    while (!unprocessed.isEmpty()
        && unprocessed.getFirst().endBlockNumber <= inbox.getReleasedEndNumber()
        && !executor.hasQueuedOutputs()
        && canMarkRows) {
      Unprocessed batch = unprocessed.removeFirst();
      if (marks == null) {
        marks = outbox.markIngressInTransit();
        rowMarks = outbox.markTableChannels();
      }
      inTransit.add(new InTransit(batch.request, batch.result, marks, rowMarks));
    }
    while (!inTransit.isEmpty()
        && flusher.pollMarks(inTransit.getFirst().rowMarks)
        && areAcknowledged(inTransit.getFirst().marks)) {
      InTransit batch = inTransit.removeFirst();
      answer(batch.request, batch.result);
      duplicates.onAnswerSent(batch.result);
    }
  }

  public ForwardedProducers getForwardedProducers() {
    return forwardedProducers;
  }

  public boolean isEmpty() {
    return waiting.isEmpty() && unprocessed.isEmpty() && inTransit.isEmpty() && spilled.isEmpty();
  }

  /** Returns whether any batch would be admitted. A task that spills admits only some. */
  public boolean canAdmitBatch() {
    return !admission.isSpilling() && hasCapacity();
  }

  private Verdict checkKeysIfSpilling(Request request) {
    if (!admission.isSpilling()) {
      return Verdict.OWN_KEYS; // The task forwards the others before it answers.
    }
    return request.isFromOrdinaryProducer()
        ? spillKeyCheck.pollVerdict(request.input)
        : Verdict.REFUSED;
  }

  private boolean hasCapacity() {
    return admission.hasCapacity()
        && !admission.isIngressQueueFull()
        && !outbox.blocksIngress()
        && !flusher.isAwaitingTable();
  }

  /** Sends all producers to the next owner, which recognizes the batches that were admitted. */
  public void redirectAll() {
    var requests = new ArrayList<>(spilled);
    spilled.clear();
    inTransit.forEach(batch -> requests.add(batch.request));
    unprocessed.forEach(batch -> requests.add(batch.request));
    requests.addAll(waiting);
    inTransit.clear();
    unprocessed.clear();
    waiting.clear();
    requests.forEach(request -> request.callback.accept(new ProduceResult.NotLeader()));
    duplicates.redirectAll();
  }

  /** Reports the unanswered batches and the outages that hold producers back. */
  public void recordDelays() {
    directProducers.reportStalls(stalls::recordForwarderStall, getMonotonicMs());
    Stream<Request> admitted =
        Stream.concat(
                inTransit.stream().map(InTransit::request),
                unprocessed.stream().map(Unprocessed::request))
            .takeWhile(this::isDelayed);
    Stream.concat(admitted, waiting.stream()).forEach(this::recordDelay);
  }

  /** Returns the records admitted since the last call. */
  public long takeAdmittedRecords() {
    long count = admittedRecords;
    admittedRecords = 0;
    return count;
  }

  /** Returns whether a producer has been held back since the last call, or still is. */
  public boolean takeThrottlingFlag() {
    Request oldest =
        !inTransit.isEmpty()
            ? inTransit.getFirst().request
            : !unprocessed.isEmpty() ? unprocessed.getFirst().request : waiting.peekFirst();
    boolean isThrottling = hasThrottled || (oldest != null && isDelayed(oldest));
    hasThrottled = false;
    return isThrottling;
  }

  /** Returns the latest timestamp of the records admitted since the last call, or 0. */
  public long takeLatestTimestampMs() {
    long timestampMs = latestTimestampMs;
    latestTimestampMs = 0;
    return timestampMs;
  }

  /** Admits or answers the first waiting batch, unless its answer awaits a probe of the log. */
  private boolean tryAdmitFirst() {
    Request request = waiting.getFirst();
    ProducerBatch batch = request.input.batch();
    ProducerTable.Verdict verdict;
    try {
      verdict = producers.classify(batch, task.worker().batchDecoder());
    } catch (StateUnavailableException _) {
      // The read has started, and the client's retry finds its result.
      recordRefusal(waiting.removeFirst());
      request.callback.accept(new ProduceResult.Refused());
      return true;
    }
    // A gap can fail the batch for good, but a replaced owner sees one in every later batch.
    if (verdict == ProducerTable.Verdict.AFTER_GAP
        && request.arrivalNanos - ownershipConfirmedNanos > 0) {
      if (!isProbingLog) {
        isProbingLog = true;
        task.loop().execute(this::confirmOwnership);
      }
      return false;
    }
    admit(waiting.removeFirst(), verdict);
    return true;
  }

  /** The task gets no new owner before it is frozen or this worker's log is sealed. */
  private void confirmOwnership() {
    if (!task.lifecycle().isRunning()) {
      isProbingLog = false;
      return;
    }
    long startNanos = task.loop().getNanoTime();
    task.worker()
        .groupCommit()
        .probeLog(
            () -> {
              isProbingLog = false;
              ownershipConfirmedNanos = startNanos;
              if (task.lifecycle().isRunning()) {
                advance();
              }
            });
  }

  private void admit(Request request, ProducerTable.Verdict verdict) {
    ProducerBatch batch = request.input.batch();
    ProduceResult result = producers.createResult(batch, verdict);
    if (verdict == ProducerTable.Verdict.AFTER_GAP) {
      recordRefusal(request);
      request.callback.accept(result);
      return;
    }
    if (verdict == ProducerTable.Verdict.NEXT && directProducers.hasUnreportedOutage()) {
      inbox.sealIfOpen(); // Only the start of a block has stalls.
      recordDelays();
    }
    if (admission.isSpilling()) {
      admitToSpill(request, verdict, result);
      return;
    }
    if (verdict == ProducerTable.Verdict.DUPLICATE
        && duplicates.tryAddDuplicate(result, request.callback)) {
      return;
    }
    duplicates.onAnswerQueued(result);
    if (verdict == ProducerTable.Verdict.NEXT) {
      admission.admitBatch(request.input);
      measureBatch(request.input);
    }
    // The other answers rest on earlier inputs, which may not be durable yet, so they wait too.
    unprocessed.add(new Unprocessed(request, result, inbox.getNextBlockNumber()));
    if (earlyRoundCount < EARLY_ROUND_COUNT && unprocessed.size() == 1) {
      earlyRoundCount++;
      task.loop().schedule(Duration.ZERO, this::startRoundIfRunning);
    }
  }

  /** Its answer covers no earlier batch, which may have records that are still to be forwarded. */
  private void admitToSpill(Request request, ProducerTable.Verdict verdict, ProduceResult result) {
    if (verdict == ProducerTable.Verdict.NEXT) {
      admission.admitBatch(request.input);
      measureBatch(request.input);
    }
    spilled.add(request);
    task.worker().groupCommit().whenBatchesDurable(() -> answerFirstSpilled(result));
  }

  private void answerFirstSpilled(ProduceResult result) {
    if (!spilled.isEmpty()) { // A closed task has redirected them.
      answer(spilled.removeFirst(), result);
    }
  }

  private void recordRefusal(Request request) {
    if (request.isFromOrdinaryProducer()) {
      stalls.recordRefusal(request.input.batch().getSenderId());
    }
  }

  /** Behind a full or throttled queue, even a quick answer comes at the rate of that queue. */
  private boolean isDelayed(Request request) {
    return outbox.isThrottling()
        || lastBlockedNanos - request.arrivalNanos >= 0
        || getAgeNanos(request) > THROTTLING_DELAY_NANOS;
  }

  private void recordDelay(Request request) {
    if (request.isFromOrdinaryProducer()) {
      long timeMs = inbox.readTimeMs(task.loop().getWallTimeMs());
      long ageMs = Duration.ofNanos(getAgeNanos(request)).toMillis();
      stalls.recordDelay(request.input.batch().getSenderId(), timeMs - ageMs, timeMs);
    }
  }

  private void measureBatch(Input.Produced input) {
    ProducerBatch batch = input.batch();
    Bytes records = SourcePayload.readRecords(batch);
    if (records.length() > 0) {
      admittedRecords += batch.recordCount();
      TimestampRange timestamps = task.worker().batchDecoder().peekTimestamps(records);
      latestTimestampMs = Math.max(latestTimestampMs, timestamps.latestMs());
      task.tracer().onBatchAdmitted(inbox.getNextBlockNumber() - 1, input, timestamps);
    }
  }

  private void startRoundIfRunning() {
    if (task.lifecycle().isRunning()) {
      task.worker().groupCommit().startBatchRound();
    }
  }

  private void answer(Request request, ProduceResult result) {
    if (isDelayed(request)) {
      if (getAgeNanos(request) > THROTTLING_DELAY_NANOS) {
        task.worker().metrics().addThrottledBatch();
      }
      hasThrottled = true;
      recordDelay(request);
    }
    hasThrottled |= result instanceof ProduceResult.Refused;
    request.callback.accept(result);
  }

  private long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(task.loop().getNanoTime());
  }

  private long getAgeNanos(Request request) {
    return task.loop().getNanoTime() - request.arrivalNanos;
  }

  private static boolean areAcknowledged(List<Outbox.Mark> marks) {
    return marks.isEmpty() || marks.stream().allMatch(Outbox.Mark::isAcknowledged);
  }
}
