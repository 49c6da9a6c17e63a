package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.runtime.watermark.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The clocks of the sources that connectors copy into one partition, and their watermarks. Each has
 * its own, since it is read at its own pace.
 */
public record SourceClocks(Map<Long, EventClock> clocksById, List<Watermark> watermarks) {
  public static SourceClocks applyUpdate(
      Map<Long, EventClock> previous,
      PartitionUpdate update,
      EventTimeSettings settings,
      long maxLagMs) {
    var clocksById = new TreeMap<Long, EventClock>();
    var watermarks = new ArrayList<Watermark>();
    for (SourceTable.Entry source : update.sources()) {
      long id = source.report().id();
      EventClock clock = previous.getOrDefault(id, EventClock.createEmpty(update.nowMs()));
      if (update.sender() instanceof SourceReport report
          && report.id() == id
          && clock.isPlausible(update.times(), maxLagMs, update.nowMs())) {
        clock =
            clock.addEventTime(
                update.times().getLatestMs(),
                isIdle(source, clock, settings),
                maxLagMs,
                update.nowMs());
      }
      clocksById.put(id, clock);
      watermarks.add(
          clock.toWatermark(settings, isIdle(source, clock, settings), source.caughtUpTimeMs()));
    }
    return new SourceClocks(clocksById, watermarks);
  }

  /** Only the time for which the source is known to have had no records counts. */
  private static boolean isIdle(
      SourceTable.Entry source, EventClock clock, EventTimeSettings settings) {
    return source.caughtUpTimeMs() - clock.activityTimeMs() >= settings.idleTimeout().toMillis();
  }
}
