package dev.ebb.runtime.operator;

import java.util.HashMap;
import java.util.Map;

/**
 * Chooses the timers that fire early when a deploy traces one record through two versions. Both
 * must stop at the same time, or an added or removed timer would look like a changed key.
 */
public final class TracedTimers {
  private static final int CURRENT_VERSION_COUNT = 4;
  private static final int MAX_COUNT = 32;

  /** What the current version has fired in one stage, and whether it has left later timers. */
  private record Extent(long lastTimeMs, boolean isPartial) {}

  private final Map<String, Extent> extentsByQueue = new HashMap<>();
  private boolean isNextVersion;

  public void beginCurrentVersion() {
    extentsByQueue.clear();
    isNextVersion = false;
  }

  public void beginNextVersion() {
    isNextVersion = true;
  }

  /** Returns whether to fire the timer at {@code timeMs}, which {@code firedCount} precede. */
  boolean admitTimer(String queueName, int firedCount, long timeMs) {
    Extent extent = extentsByQueue.getOrDefault(queueName, new Extent(Long.MIN_VALUE, false));
    if (isNextVersion) {
      return firedCount < (extent.isPartial ? 1 : CURRENT_VERSION_COUNT)
          || (timeMs <= extent.lastTimeMs && firedCount < MAX_COUNT);
    }
    boolean isAdmitted = firedCount < CURRENT_VERSION_COUNT;
    extentsByQueue.put(
        queueName,
        new Extent(
            isAdmitted ? Math.max(extent.lastTimeMs, timeMs) : extent.lastTimeMs, !isAdmitted));
    return isAdmitted;
  }
}
