package dev.ebb.worker.output;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of the channel from one task to another. It keeps each slice until the target's
 * log holds it. After a refusal it backs off, and then sends a few bytes. Each acknowledgement
 * earns credit for more, so that an overloaded target is not flooded with retransmissions.
 *
 * <p>A worker has thousands of channels, most of them outside the CPU's cache. So an idle one is a
 * single object, and a busy one allocates its queue anew.
 */
public final class Channel {
  /** Takes the slices that a channel sends. */
  @FunctionalInterface
  public interface Transmitter {
    void transmitSlice(Channel channel, Input.Slice slice, @Nullable Trace trace);
  }

  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(160).toNanos();
  private static final long MAX_CREDIT_BYTES = 1L << 40;
  private static final long RETRY_CREDIT_BYTES = 4 << 10;
  private static final int CREDIT_PER_ACKNOWLEDGED_BYTE = 4;

  /** An unacknowledged slice. */
  final class QueuedSlice {
    final Input.Slice slice;
    @Nullable Trace trace;
    private final SliceGroup group = outbox.getOpenSliceGroup();
    private @Nullable QueuedSlice next;

    // Copies, since the slice has left the CPU's cache when it is released or acknowledged.
    private final long sequence;
    private final int sizeBytes;

    private QueuedSlice(Input.Slice slice) {
      this.slice = slice;
      sequence = slice.sequence();
      sizeBytes = Block.getSizeBytes(slice);
      group.addSlice();
    }

    /** Lets this slice and all earlier ones be sent. */
    void release() {
      releasedEndSequence = sequence + 1;
      enqueue();
    }
  }

  private final Outbox outbox;
  private final TaskId target;
  private @Nullable Backlog backlog;
  private @Nullable QueuedSlice oldest;
  private @Nullable QueuedSlice firstUnsent;
  private @Nullable QueuedSlice newest;
  private long nextSequence;
  private long releasedEndSequence;
  private boolean isQueued;
  private @Nullable Incarnation peer;
  private int attempt;
  private long rewindSequence;
  private long creditBytes = MAX_CREDIT_BYTES;
  private long retryDelayNanos;
  private long refusalNanos;
  private long pendingBytes;
  private boolean isOverloaded;
  private boolean isCongested;

  /** The slices before this one have waited for the target's failover or migration. */
  private long inheritedEndSequence;

  Channel(Outbox outbox, TaskSnapshot.ChannelSnapshot snapshot) {
    this.outbox = outbox;
    target = snapshot.target();
    nextSequence = snapshot.nextSequence();
    snapshot.unacknowledged().forEach(slice -> addSlice(slice).release());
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
    return creditBytes <= RETRY_CREDIT_BYTES || outbox.needsPromptAcknowledgement(target.chain());
  }

  /** Passes the slices that may be sent to {@code owner} now to {@code transmitter}. */
  public void transmit(Incarnation owner, long nowNanos, Transmitter transmitter) {
    if (!owner.equals(peer)) {
      inheritedEndSequence = peer == null ? 0 : nextSequence;
      peer = owner;
      creditBytes = MAX_CREDIT_BYTES;
      retryDelayNanos = 0;
      setBacklog(null);
      rewindTo(0);
    }

    if (retryDelayNanos > 0 && nowNanos - refusalNanos < retryDelayNanos) {
      return;
    }
    for (QueuedSlice queued = findSendable();
        queued != null && creditBytes > 0;
        queued = findSendable()) {
      creditBytes -= queued.sizeBytes;
      firstUnsent = queued.next;
      transmitter.transmitSlice(this, queued.slice, queued.trace);
    }
  }

  /** Returns whether {@code sequence} is sent after a refusal, and is the oldest one left. */
  public boolean isRetryingOldestSlice(long sequence) {
    return creditBytes < RETRY_CREDIT_BYTES && sequence == getAcknowledgedEnd();
  }

  /** Returns true if nothing is left to send. The channel then queues itself again when needed. */
  public boolean dequeueIfIdle() {
    isQueued = findSendable() != null && !outbox.isClosed();
    return !isQueued;
  }

  /** Reports that the target's log holds the slices up to and including {@code sequence}. */
  public void onAcknowledged(long sequence) {
    retryDelayNanos = 0;
    if (outbox.isRetainingSlices()) {
      outbox.deferAcknowledgement(new Outbox.Mark(this, sequence + 1));
      return;
    }
    long freedBytes = removeThrough(sequence);
    creditBytes =
        Math.min(creditBytes + CREDIT_PER_ACKNOWLEDGED_BYTE * freedBytes, MAX_CREDIT_BYTES);
    pendingBytes -= freedBytes;
    if (backlog != null && freedBytes > 0) {
      backlog.recordAcknowledgement(freedBytes);
      if (isOverloaded) {
        outbox.extendThrottling();
      }
      if (pendingBytes == 0) {
        setBacklog(null);
      }
    }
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
      recordRefusal(nowNanos);
      rewindTo(sequence);
    }
  }

  /** Adds a slice of the finished block, which the caller must release. */
  QueuedSlice addSlice(
      TaskId source, int version, int recordCount, long originTimeMs, Bytes payload) {
    return addSlice(
        new Input.Slice(
            source, target, nextSequence++, version, recordCount, originTimeMs, payload));
  }

  /** The refusals of an overloaded target block the outbox, wherever that target then runs. */
  void setOverloaded(boolean isOverloaded) {
    this.isOverloaded = isOverloaded;
    setBacklog(backlog);
  }

  boolean isOverloaded() {
    return isOverloaded;
  }

  void skipAhead() {
    nextSequence = Discontinuity.skipAhead(nextSequence);
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns a number below which all slices are acknowledged. */
  public long getAcknowledgedEnd() {
    return oldest == null ? nextSequence : oldest.sequence;
  }

  TaskSnapshot.ChannelSnapshot takeSnapshot() {
    var unacknowledged = new ArrayList<Input.Slice>();
    for (QueuedSlice queued = oldest; queued != null; queued = queued.next) {
      unacknowledged.add(queued.slice);
    }
    return new TaskSnapshot.ChannelSnapshot(target, nextSequence, unacknowledged);
  }

  private QueuedSlice addSlice(Input.Slice slice) {
    var queued = new QueuedSlice(slice);
    if (newest == null) {
      oldest = queued;
    } else {
      newest.next = queued;
    }
    newest = queued;
    if (firstUnsent == null) {
      firstUnsent = queued;
    }
    pendingBytes += queued.sizeBytes;
    outbox.onSliceAdded(target.chain(), queued.sizeBytes);
    return queued;
  }

  private void recordRefusal(long nowNanos) {
    if (!outbox.isDownstream(this)) {
      return;
    }
    Backlog current =
        backlog != null ? backlog : new Backlog(getAcknowledgedEnd() < inheritedEndSequence);
    setBacklog(current);
    current.recordRefusal(nowNanos, pendingBytes);
    if (current.isTargetOverloaded()) {
      isOverloaded = true;
      outbox.extendThrottling();
      // A target that fails now must not count as overloaded for good.
      setBacklog(new Backlog(/* followsOutage= */ false));
    }
  }

  private void setBacklog(@Nullable Backlog next) {
    boolean wasCongested = isCongested;
    isCongested = next != null && isOverloaded;
    outbox.addCongestedCount(Boolean.compare(isCongested, wasCongested));
    backlog = next;
  }

  private @Nullable QueuedSlice findSendable() {
    return firstUnsent != null && firstUnsent.sequence < releasedEndSequence ? firstUnsent : null;
  }

  private long removeThrough(long sequence) {
    long removedBytes = 0;
    while (oldest != null && oldest.sequence <= sequence) {
      QueuedSlice removed = oldest;
      removedBytes += removed.sizeBytes;
      removed.group.acknowledgeSlice();
      oldest = removed.next;
      removed.next = null; // A tenured slice would keep all later ones alive.
    }
    if (oldest == null) {
      newest = null;
    }
    if (firstUnsent != null && firstUnsent.sequence <= sequence) {
      firstUnsent = oldest;
    }
    return removedBytes;
  }

  private void rewindTo(long sequence) {
    attempt++;
    rewindSequence = sequence;
    long firstSequence = firstUnsent == null ? sequence : Math.min(sequence, firstUnsent.sequence);
    firstUnsent = oldest;
    while (firstUnsent != null && firstUnsent.sequence < firstSequence) {
      firstUnsent = firstUnsent.next;
    }
    enqueue();
  }

  private void enqueue() {
    if (!isQueued) {
      isQueued = true;
      outbox.enqueue(this);
    }
  }
}
