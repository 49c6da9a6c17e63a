package dev.ebb.worker.serving;

import dev.ebb.cluster.control.Referral;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Decides that the clients of a topic or a group must avoid this worker. A client that cannot reach
 * it asks other workers again and again, and is referred to it each time. So the evidence is a
 * repeated referral that no client follows. A wrong decision costs a hop, until any client arrives
 * or the detours expire. See journal/decisions/client-detours.md.
 */
final class DetourDetector {
  /** A client's next lookup follows its timeout, whereas one that is redirected asks in a burst. */
  private static final long MIN_REPEAT_NANOS = Duration.ofMillis(900).toNanos();

  /** Exceeds the Java client's default timeout for a connection. */
  private static final long MAX_REPEAT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Only clients can test their path, which costs them a timeout if it is still cut. */
  private static final long MIN_DURATION_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long MAX_DURATION_NANOS = Duration.ofMinutes(16).toNanos();

  private final LongSupplier nanoClock;
  private final Consumer<List<Referral>> reporter;
  private final Map<Referral, Long> firstNanosByReferral = new LinkedHashMap<>();
  private final Set<Referral> detours = new LinkedHashSet<>();
  private long durationNanos = MIN_DURATION_NANOS;
  private long startNanos;

  /** Whether a client has needed the current detours. A tool may only poll the metadata. */
  private boolean isUsed;

  /** {@code reporter} receives the detours at each change, and repeatedly while there are any. */
  DetourDetector(LongSupplier nanoClock, Consumer<List<Referral>> reporter) {
    this.nanoClock = nanoClock;
    this.reporter = reporter;
  }

  /** Returns whether the first detour has started. */
  boolean recordReferrals(List<Referral> referrals) {
    long nowNanos = nanoClock.getAsLong();
    var repeated = new ArrayList<Referral>();
    for (Referral referral : referrals) {
      if (nowNanos - firstNanosByReferral.computeIfAbsent(referral, _ -> nowNanos)
          >= MIN_REPEAT_NANOS) {
        repeated.add(referral);
      }
    }
    return addDetours(repeated);
  }

  /** Notes that the last client's host answers no probe, so that no repetition is needed. */
  void recordInterruption() {
    addDetours(firstNanosByReferral.keySet());
  }

  /** Notes that a client has reached the worker. */
  void recordClientBytes() {
    durationNanos = MIN_DURATION_NANOS;
    endDetours();
  }

  /** Notes a request for one of the worker's partitions, which may have been forwarded. */
  void recordRequest() {
    isUsed = true;
  }

  /** Call it with each heartbeat. */
  void checkExpiry() {
    long nowNanos = nanoClock.getAsLong();
    firstNanosByReferral.values().removeIf(firstNanos -> nowNanos - firstNanos > MAX_REPEAT_NANOS);
    if (detours.isEmpty()) {
      return;
    }
    if (nowNanos - startNanos < durationNanos) {
      reporter.accept(List.copyOf(detours));
      return;
    }
    // Another coordinator serves a group without this worker, so its use does not show here.
    if (isUsed || detours.stream().anyMatch(detour -> detour.kind() == Referral.Kind.GROUP)) {
      durationNanos = Math.min(2 * durationNanos, MAX_DURATION_NANOS);
    }
    endDetours();
  }

  private boolean addDetours(Collection<Referral> referrals) {
    boolean isFirst = detours.isEmpty();
    if (!detours.addAll(referrals)) {
      return false;
    }
    if (isFirst) {
      startNanos = nanoClock.getAsLong();
      isUsed = false;
    }
    reporter.accept(List.copyOf(detours));
    return isFirst;
  }

  private void endDetours() {
    if (!firstNanosByReferral.isEmpty()) {
      firstNanosByReferral.clear();
    }
    if (!detours.isEmpty()) {
      detours.clear();
      reporter.accept(List.of());
    }
  }
}
