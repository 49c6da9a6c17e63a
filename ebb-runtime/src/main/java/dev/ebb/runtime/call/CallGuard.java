package dev.ebb.runtime.call;

import dev.ebb.cluster.metadata.FailedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a task's call of user code, and decides which calls are skipped: those that overflow the
 * stack, and those that an operator has named. Neither follows from the inputs, so the decisions
 * are logged with the block's checksums. A replay repeats them, and makes no others.
 */
public final class CallGuard {
  /** A producer may have given up on the record, and the search for it slows every call. */
  private static final int MAX_SEARCHED_BLOCKS = 5000;

  /** Ends the reason of a record whose call failed although it was being skipped. */
  private static final String DEAD_LETTER_FAILURE = "; writing its dead letter failed too";

  /** Identifies a call among all of the task. An aborted call does not use up its number. */
  public record Position(long blockCount, long abortCount, int siteId, long callNumber) {}

  private static final class SkipException extends RuntimeException {
    SkipException(String reason) {
      super(reason, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }

    @Override
    @SuppressWarnings(
        "OverrideThrowableToString") // A dead letter names the reason, not this class.
    public String toString() {
      return String.valueOf(getMessage());
    }
  }

  private final Executor largeStack;
  private final List<FailedRecord> recordsToSkip = new ArrayList<>();
  private final List<FailedRecord> recordsSkippedInBlock = new ArrayList<>();
  private final List<SkippedCall> skippedCalls = new ArrayList<>();
  private final KeySamples keySamples = new KeySamples();
  private @Nullable CallSite site;
  private long blockCount;
  private long searchedBlockCount;
  private long abortCount;
  private boolean isReplay;
  private boolean mayDiverge;
  private boolean hasLoggedSkips;
  private boolean hasSkips;
  private boolean isRetrying;

  /** {@code largeStack} runs a call with more stack than usual, and returns after it. */
  public CallGuard(Executor largeStack) {
    this.largeStack = largeStack;
  }

  /** Skips the new call at the position of each of {@code records} that is not known yet. */
  public void addRecordsToSkip(List<FailedRecord> records) {
    List<FailedRecord> knownRecords = listRecordsToSkip();
    records.stream().filter(record -> !knownRecords.contains(record)).forEach(recordsToSkip::add);
    hasSkips |= !records.isEmpty();
  }

  /** Restarts the count of blocks within which a request must be matched. */
  public void extendSearch() {
    searchedBlockCount = 0;
  }

  /** Returns the requests that no finished block has met. */
  public List<FailedRecord> listRecordsToSkip() {
    return Stream.concat(recordsSkippedInBlock.stream(), recordsToSkip.stream()).toList();
  }

  /** Returns the requests that no call has matched. */
  public List<FailedRecord> listUnmatchedRequests() {
    return List.copyOf(recordsToSkip);
  }

  /** Announces that the replay will reach a skipped call, which no speculation may run earlier. */
  public void expectLoggedSkips() {
    hasLoggedSkips = true;
    hasSkips = true;
  }

  /** Lets a replay skip further calls, as an operator has accepted its divergence. */
  public void allowDivergence() {
    mayDiverge = true;
  }

  /** {@code loggedSkips} is null unless an earlier owner has logged the block's outcome. */
  public void beginBlock(@Nullable List<SkippedCall> loggedSkips) {
    blockCount++;
    isReplay = loggedSkips != null;
    if (!isReplay && !recordsToSkip.isEmpty() && ++searchedBlockCount > MAX_SEARCHED_BLOCKS) {
      recordsToSkip.clear();
    }
    hasLoggedSkips &= isReplay;
    skippedCalls.clear();
    if (loggedSkips != null) {
      skippedCalls.addAll(loggedSkips);
    }
    hasSkips = hasLoggedSkips || !skippedCalls.isEmpty() || !recordsToSkip.isEmpty();
  }

  public void finishBlock() {
    recordsSkippedInBlock.clear();
    site = null;
  }

  public void recordAbort() {
    abortCount++;
  }

  /** Returns the decisions of the latest block. */
  public List<SkippedCall> listSkippedCalls() {
    return List.copyOf(skippedCalls);
  }

  public KeySamples getKeySamples() {
    return keySamples;
  }

  /** Samples the key of the call in progress, if it has one. Any thread may call it. */
  public void sampleCall() {
    CallSite current = site;
    Object key = current == null ? null : current.peekKey();
    if (key != null) {
      keySamples.addTimeSample(key);
    }
  }

  /** See {@link CallSite#describeCall}. */
  public @Nullable Call findCall() {
    CallSite current = site;
    return current == null ? null : current.describeCall();
  }

  /** Returns {@code reason} for a failure of the call in progress, as a skip request needs it. */
  public String qualifyReason(String reason) {
    Call call = findCall();
    boolean isSkipping =
        call != null
            && recordsSkippedInBlock.stream()
                .anyMatch(request -> request.position() == call.position());
    return isSkipping ? reason + DEAD_LETTER_FAILURE : reason;
  }

  /** Any thread may ask, to see whether the task makes progress. */
  public Position getPosition() {
    CallSite current = site;
    return current == null
        ? new Position(blockCount, abortCount, -1, 0)
        : new Position(blockCount, abortCount, current.getSiteId(), current.getCallNumber());
  }

  /** Returns whether the current block must repeat the decisions of an earlier owner. */
  public boolean isRepeatingBlock() {
    return isReplay && !mayDiverge;
  }

  /** Returns whether only an operator may skip the call in progress. */
  public boolean stopsOnException() {
    CallSite current = site;
    return current != null && current.getTargetStage().stopsOnException();
  }

  /** Returns whether {@code cause} stands for a decision to skip its call. */
  public static boolean isSkip(Throwable cause) {
    return cause instanceof SkipException;
  }

  /** Returns whether the dead letter for {@code cause} must not run its record's code. */
  public static boolean hasDeadLetterFailed(Throwable cause) {
    return cause instanceof SkipException && cause.toString().endsWith(DEAD_LETTER_FAILURE);
  }

  /** Returns whether {@code failure} may have left the engine's own data half updated. */
  public static boolean hasInterruptedEngine(Throwable failure) {
    return Arrays.stream(UserCode.copyFailure(failure).getStackTrace())
        .filter(frame -> frame.getModuleName() == null)
        .map(StackTraceElement::getClassName)
        .filter(name -> !name.startsWith("dev.ebb.api.") && !name.startsWith("it.unimi."))
        .limit(1)
        .anyMatch(
            name ->
                name.matches(
                    "dev\\.ebb\\.(cluster|deploy|runtime|state|worker)\\..*|io\\.netty\\..*"));
  }

  @SuppressWarnings("ReferenceEquality")
  public void enterSite(CallSite next) {
    if (site != next) {
      site = next; // The store costs a write barrier.
    }
  }

  public @Nullable CallSite getSite() {
    return site;
  }

  public boolean hasSkips() {
    return hasSkips;
  }

  public void checkCall(CallSite caller, boolean isSpeculative) {
    if (isSpeculative) {
      throw new SkipException("speculation could run a record that must be skipped");
    }
    SkippedCall decision =
        skippedCalls.stream()
            .filter(
                call ->
                    call.siteId() == caller.getSiteId()
                        && call.callNumber() == caller.getCallNumber())
            .findFirst()
            .orElse(null);
    if (decision != null || !isRepeatingBlock()) {
      List<FailedRecord> requests = takeRequests(caller);
      if (decision == null && !requests.isEmpty()) {
        FailedRecord request =
            requests.stream()
                .filter(candidate -> candidate.reason().endsWith(DEAD_LETTER_FAILURE))
                .findFirst()
                .orElse(requests.getFirst());
        decision = addDecision(caller, request.reason());
      }
    }
    if (decision != null) {
      throw new SkipException(decision.reason());
    }
  }

  /**
   * A call that succeeded before can overflow in its replay, since code that is not compiled yet
   * needs more stack. Any other call is skipped when it is retried.
   */
  public void retryCall(CallSite caller, StackOverflowError overflow, Runnable retry) {
    if (isRetrying) {
      throw overflow;
    }
    isRetrying = true;
    try {
      if (isRepeatingBlock()) {
        largeStack.execute(retry);
      } else if (stopsOnException()) {
        throw new StageFailedError(overflow);
      } else {
        addDecision(caller, UserCode.copyFailure(overflow).toString());
        retry.run();
      }
    } finally {
      isRetrying = false;
    }
  }

  private SkippedCall addDecision(CallSite caller, String reason) {
    hasSkips = true;
    skippedCalls.add(new SkippedCall(caller.getSiteId(), caller.getCallNumber(), reason));
    return skippedCalls.getLast();
  }

  private List<FailedRecord> takeRequests(CallSite caller) {
    if (recordsToSkip.isEmpty()) {
      return List.of();
    }
    long position = Objects.requireNonNull(caller.describeCall()).position();
    List<FailedRecord> requests =
        recordsToSkip.stream().filter(request -> request.position() == position).toList();
    recordsToSkip.removeAll(requests);
    recordsSkippedInBlock.addAll(requests);
    return requests;
  }
}
