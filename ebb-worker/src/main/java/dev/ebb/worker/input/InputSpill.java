package dev.ebb.worker.input;

import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.SpillRange;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the senders of a task running while a record has stopped it. The <em>halted</em> task still
 * admits and logs their slices, and moves its blocks to its store. It later processes them in their
 * order and at their logged times. See journal/decisions/spilling-a-stopped-task.md.
 */
public final class InputSpill {
  /** What a halted task may keep in its store: an hour at 4.5 MiB/s. */
  public static final long MAX_BYTES = 16L << 30;

  /** The growth that a task which processes again may have, since its inputs come in bursts. */
  private static final long MAX_REGROWTH_BYTES = 16 << 20;

  private final Inbox inbox;
  private final TaskStore store;
  private final long maxBytes;
  private final LongSupplier inboxBytes;
  private final Runnable onReadsComplete;
  private @Nullable String haltReason;
  private long minBytesSinceHalt;
  private boolean isWaitingForStore;
  private long rateStartTimeMs = -1;
  private long rateStartBytes;

  public InputSpill(
      Inbox inbox,
      TaskStore store,
      long maxBytes,
      LongSupplier inboxBytes,
      Runnable onReadsComplete) {
    this.inbox = inbox;
    this.store = store;
    this.maxBytes = maxBytes;
    this.inboxBytes = inboxBytes;
    this.onReadsComplete = onReadsComplete;
    minBytesSinceHalt = inbox.getSpillRange().sizeBytes();
  }

  /** {@code reason} is null if the task processes its blocks. */
  public void setHaltReason(@Nullable String reason) {
    haltReason = reason;
    minBytesSinceHalt = inbox.getSpillRange().sizeBytes();
  }

  public boolean isHalted() {
    return haltReason != null;
  }

  /**
   * Returns whether new blocks go to the store: during a halt, and until the task has caught up.
   */
  public boolean isActive() {
    return isHalted() || !inbox.getSpillRange().isEmpty();
  }

  /** Once the halt has ended, a task that is slower than its input causes backpressure as usual. */
  public boolean isFull() {
    long sizeBytes = inbox.getSpillRange().sizeBytes();
    return sizeBytes >= maxBytes
        || (!isHalted() && sizeBytes >= minBytesSinceHalt + MAX_REGROWTH_BYTES)
        || inbox.countBytesToSpill() >= inboxBytes.getAsLong();
  }

  /** Moves the logged blocks to the store. */
  public void storeBlocks() {
    if (isActive() && store.isWritable()) {
      inbox.spillBlocks();
    }
  }

  /** Moves the next blocks from the store to the heap, if there is room for them. */
  public void loadBlocks() {
    if (inbox.getSpillRange().isEmpty() || isWaitingForStore || !store.isWritable()) {
      return;
    }
    try {
      inbox.loadBlocks(isHalted() ? 0 : inboxBytes.getAsLong());
    } catch (StateUnavailableException _) {
      isWaitingForStore = true;
      store.whenReadsComplete(
          () -> {
            isWaitingForStore = false;
            onReadsComplete.run();
          });
    }
    minBytesSinceHalt = Math.min(minBytesSinceHalt, inbox.getSpillRange().sizeBytes());
  }

  /** Returns the text for the status, whose last part may be a stack trace. */
  public Optional<String> describeWait(long nowMs) {
    SpillRange range = inbox.getSpillRange();
    if (haltReason == null) {
      return range.isEmpty()
          ? Optional.empty()
          : Optional.of("it is catching up with " + describeSize(range));
    }
    String usage =
        range.sizeBytes() >= maxBytes
            ? "which is the limit, so its senders wait"
            : "of at most " + formatMebibytes(maxBytes) + describeTimeLeft(nowMs);
    return Optional.of("%s%n  It has %s, %s.".formatted(haltReason, describeSize(range), usage));
  }

  /** Extrapolates the growth since the first call. */
  private String describeTimeLeft(long nowMs) {
    long sizeBytes = inbox.getSpillRange().sizeBytes();
    if (rateStartTimeMs < 0) {
      rateStartTimeMs = nowMs;
      rateStartBytes = sizeBytes;
    }
    if (sizeBytes <= rateStartBytes) {
      return "";
    }
    double msPerByte = (double) (nowMs - rateStartTimeMs) / (sizeBytes - rateStartBytes);
    var timeLeft = Duration.ofMillis((long) (msPerByte * (maxBytes - sizeBytes)));
    return ", which lasts %d h %d min at this rate"
        .formatted(timeLeft.toHours(), timeLeft.toMinutesPart());
  }

  private static String describeSize(SpillRange range) {
    return range.recordCount() + " spilled records in " + formatMebibytes(range.sizeBytes());
  }

  private static String formatMebibytes(long byteCount) {
    return String.format(Locale.ROOT, "%.1f MiB", (double) byteCount / (1 << 20));
  }
}
