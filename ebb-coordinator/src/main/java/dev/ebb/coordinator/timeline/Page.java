package dev.ebb.coordinator.timeline;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/**
 * What one leader has recorded within one hour.
 *
 * @param id random, since leaders' clocks may differ
 */
record Page(long id, long startMs, List<Sample> samples, List<Event> events) {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final int SAMPLE_SECONDS = 5;

  /** Leaves room for a failure of every worker, beside an hour of late windows. */
  private static final int MAX_EVENT_COUNT = 4000;

  static Page createEmpty(long id, long startMs) {
    return new Page(id, startMs, new ArrayList<>(), new ArrayList<>());
  }

  static LocalDate toDay(long timeMs) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), ZoneOffset.UTC);
  }

  boolean containsTime(long timeMs) {
    return timeMs / HOUR_MS == startMs / HOUR_MS;
  }

  void addSample(Sample sample) {
    boolean extendsLast =
        !samples.isEmpty() && Math.round(samples.getLast().seconds()) < SAMPLE_SECONDS;
    samples.add(extendsLast ? samples.removeLast().mergeWith(sample) : sample);
  }

  void addEvent(Event event) {
    if (events.size() < MAX_EVENT_COUNT) {
      events.add(event);
    }
  }

  Page copy() {
    return new Page(id, startMs, List.copyOf(samples), List.copyOf(events));
  }
}
