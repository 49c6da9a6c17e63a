package dev.ebb.worker.output;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of the channel from one task to another. It keeps each slice until the target's
 * log holds it. After a refusal it backs off, and then sends a few bytes. Each acknowledgement
 * earns credit for more, so that an overloaded target is not flooded with retransmissions.
 */
public final class Channel {
  private static final int SLICE_BYTES = 128 << 10;
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(160).toNanos();
  private static final long MAX_CREDIT_BYTES = 1L << 40;
  private static final long RETRY_CREDIT_BYTES = 4 << 10;
  private static final int CREDIT_PER_ACKNOWLEDGED_BYTE = 4;

  final RecordBuffer openRecords = new RecordBuffer();

  private final Outbox outbox;
  private final TaskId target;
  private final ArrayDeque<Input.Slice> sent = new ArrayDeque<>(4);
  private final ArrayDeque<Input.Slice> unsent = new ArrayDeque<>(2);
  private final NavigableMap<Long, Trace> tracesBySequence = new TreeMap<>();
  private final CongestionDetector congestion = new CongestionDetector();
  private long pendingBytes;
  private boolean isBlocking;
  private long nextSequence;
  private long releasedEndSequence;
  private boolean isQueued;
  private @Nullable Incarnation peer;
  private int attempt;
  private long rewindSequence;
  private long creditBytes = MAX_CREDIT_BYTES;
  private long retryDelayNanos;
  private long refusalNanos;

  Channel(Outbox outbox, TaskSnapshot.ChannelSnapshot snapshot) {
    this.outbox = outbox;
    target = snapshot.target();
    nextSequence = snapshot.nextSequence();
    snapshot.unacknowledged().forEach(this::addSlice);
    release(nextSequence);
  }

  public TaskId getTarget() {
    return target;
  }

  /** Returns a number that changes at each rewind, which makes earlier refusals obsolete. */
  public int getAttempt() {
    return attempt;
  }

  /** Returns whether this channel, a producer or the outbox's limit waits for acknowledgements. */
  public boolean needsPromptAcknowledgement() {
    return creditBytes <= RETRY_CREDIT_BYTES
        || isBlocking
        || outbox.needsPromptAcknowledgement(target.chain());
  }

  /** Passes the slices that may be sent to {@code owner} now to {@code transmitter}. */
  public void transmit(Incarnation owner, long nowNanos, Consumer<Input.Slice> transmitter) {
    if (!owner.equals(peer)) {
      peer = owner;
      creditBytes = MAX_CREDIT_BYTES;
      retryDelayNanos = 0;
      congestion.reset();
      rewindTo(0);
    }
    congestion.advanceTime(nowNanos);
    if (retryDelayNanos > 0 && nowNanos - refusalNanos < retryDelayNanos) {
      return;
    }
    while (creditBytes > 0 && hasSliceToSend()) {
      creditBytes -= Block.getSizeBytes(unsent.getFirst());
      sent.add(unsent.removeFirst());
      transmitter.accept(sent.getLast());
    }
  }

  /** Returns whether the slice in transmission follows a refusal, and is the oldest one left. */
  public boolean isRetryingOldestSlice() {
    return creditBytes < RETRY_CREDIT_BYTES && sent.size() == 1;
  }

  /** Returns true if nothing is left to send. The channel then queues itself again when needed. */
  public boolean dequeueIfIdle() {
    isQueued = hasSliceToSend() && !outbox.isClosed();
    return !isQueued;
  }

  /** Reports that the target's log holds the slices up to and including {@code sequence}. */
  public void onAcknowledged(long sequence) {

    retryDelayNanos = 0;
    if (outbox.isRetainingSlices()) {
      outbox.deferAcknowledgement(new Outbox.Mark(this, sequence + 1));
      return;
    }
    if (!tracesBySequence.isEmpty()) {
      tracesBySequence.headMap(sequence, true).clear();
    }
    long freedBytes = removeThrough(sent, sequence) + removeThrough(unsent, sequence);

    creditBytes =
        Math.min(creditBytes + CREDIT_PER_ACKNOWLEDGED_BYTE * freedBytes, MAX_CREDIT_BYTES);
    pendingBytes -= freedBytes;
    congestion.recordAcknowledgement(freedBytes);
    updateBlocking();
    outbox.onSlicesFreed(target.chain(), freedBytes);
  }

  /** Reports that a slice, and so all after it, was refused or lost in {@code failedAttempt}. */
  public void onFailed(long sequence, int failedAttempt, long nowNanos) {
    // While a path changes, two links are in flight, and the later slices may fail first.
    if (failedAttempt == attempt || sequence < rewindSequence) {
      creditBytes = RETRY_CREDIT_BYTES;
      retryDelayNanos =
          Math.clamp(2 * retryDelayNanos, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
      refusalNanos = nowNanos;
      congestion.recordRefusal(pendingBytes, nowNanos);
      updateBlocking();
      rewindTo(sequence);
    }
  }

  /** Returns the trace that travels with the slice {@code sequence}, or null. */
  public @Nullable Trace findTrace(long sequence) {
    return tracesBySequence.isEmpty() ? null : tracesBySequence.get(sequence);
  }

  void attachTrace(long sequence, Trace trace) {
    tracesBySequence.put(sequence, trace);
  }

  /** Lets the slices before {@code endSequence} be sent. */
  void release(long endSequence) {
    releasedEndSequence = endSequence;
    if (hasSliceToSend()) {
      enqueue();
    }
  }

  void finishBlock(TaskId source, int version, long originTimeMs) {
    openRecords.drain(
        SLICE_BYTES,
        (recordCount, records) ->
            addSlice(
                new Input.Slice(
                    source, target, nextSequence++, version, recordCount, originTimeMs, records)));
  }

  void skipAhead() {
    nextSequence = Discontinuity.skipAhead(nextSequence);
  }

  /**
   * Returns whether the target is so slow that the task must wait until it has admitted all slices.
   */
  boolean isBlocking() {
    return isBlocking;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the number after the last acknowledged slice. */
  long getAcknowledgedEnd() {
    return nextSequence - sent.size() - unsent.size();
  }

  TaskSnapshot.ChannelSnapshot takeSnapshot() {
    var unacknowledged = new ArrayList<>(sent);
    unacknowledged.addAll(unsent);
    return new TaskSnapshot.ChannelSnapshot(target, nextSequence, unacknowledged);
  }

  private void addSlice(Input.Slice slice) {
    unsent.add(slice);
    pendingBytes += Block.getSizeBytes(slice);
    updateBlocking();
    outbox.onSliceAdded(target.chain(), Block.getSizeBytes(slice));
  }

  private void updateBlocking() {
    if (isBlocking != (congestion.isCongested() && pendingBytes > 0)) {
      isBlocking = !isBlocking;
      outbox.onBlockingChanged(this);
    }
  }

  private boolean hasSliceToSend() {
    return !unsent.isEmpty() && unsent.getFirst().sequence() < releasedEndSequence;
  }

  private void rewindTo(long sequence) {
    attempt++;
    rewindSequence = sequence;
    while (!sent.isEmpty() && sent.getLast().sequence() >= sequence) {
      unsent.addFirst(sent.removeLast());
    }
    enqueue();
  }

  private void enqueue() {
    if (!isQueued) {
      isQueued = true;
      outbox.enqueue(this);
    }
  }

  private static long removeThrough(ArrayDeque<Input.Slice> slices, long sequence) {
    long removedBytes = 0;
    while (!slices.isEmpty() && slices.getFirst().sequence() <= sequence) {
      removedBytes += Block.getSizeBytes(slices.removeFirst());
    }
    return removedBytes;
  }
}
