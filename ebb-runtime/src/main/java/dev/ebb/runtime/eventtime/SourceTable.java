package dev.ebb.runtime.eventtime;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sources that connectors copy into one input partition, from their first report until they are
 * retired.
 */
public final class SourceTable {
  public static final String TABLE_NAME = "sources/";

  /**
   * A source's latest report, and the latest {@link SourceReport#caughtUpTimeMs} of all.
   *
   * @param startTimeMs when its connector has last been started, or 0
   */
  public record Entry(
      SourceReport report,
      long reportTimeMs,
      long caughtUpTimeMs,
      @Since(Revision.V6) long startTimeMs) {
    /** Returns whether records that the source had at its connector's start may be outstanding. */
    public boolean isLoading() {
      return caughtUpTimeMs <= startTimeMs;
    }

    TaskProgress.Source describeProgress(long nowMs) {
      return new TaskProgress.Source(
          report.id(),
          report.name(),
          report.partition(),
          Math.max(0, report.lagRecords()),
          Math.max(0, nowMs - reportTimeMs),
          caughtUpTimeMs == 0 ? null : Math.max(0, nowMs - caughtUpTimeMs));
    }
  }

  private static final Codec<List<Entry>> CODEC =
      new VersionedCodec<>(
          "the source table",
          1,
          level -> Codecs.ofList(new RevisionCodec<>(Entry.class, level)),
          Map.of());

  private final TaskValue<List<Entry>> entries;

  public SourceTable(TaskState state) {
    entries = new TaskValue<>(state, TABLE_NAME, CODEC, List.of());
  }

  /** Returns the stored value of {@code shard}, given the {@code values} of all old shards. */
  public static byte[] selectStoredEntries(Collection<byte[]> values, int shard, int shardCount) {
    return CODEC.toByteArray(
        values.stream()
            .flatMap(value -> CODEC.fromByteArray(value).stream())
            .filter(entry -> entry.report.partition() % shardCount == shard)
            .toList());
  }

  /** A source may get further records within the millisecond of its {@code caughtUpTimeMs}. */
  public static long toConfirmedTimeMs(long caughtUpTimeMs) {
    return Math.max(0, caughtUpTimeMs - 1);
  }

  public List<Entry> getEntries() {
    return entries.get();
  }

  public boolean isLoaded() {
    return entries.peek() != null;
  }

  /** Reads no state, so it finds no source before the first {@link #getEntries}. */
  public List<TaskProgress.Source> describeProgress(long nowMs) {
    List<Entry> loaded = Objects.requireNonNullElse(entries.peek(), List.of());
    return loaded.stream().map(entry -> entry.describeProgress(nowMs)).toList();
  }

  /** Loads the table, and stores {@code report}. Repeating the call has no further effect. */
  public void applyReport(@Nullable SourceReport report, long timeMs) {
    List<Entry> previous = entries.get();
    if (report == null) {
      return;
    }
    var updated = new ArrayList<Entry>();
    long caughtUpTimeMs = Math.min(report.caughtUpTimeMs(), timeMs);
    long startTimeMs = report.isRegistration() ? timeMs : 0;
    for (Entry entry : previous) {
      if (entry.report.id() == report.id()) {
        caughtUpTimeMs = Math.max(caughtUpTimeMs, entry.caughtUpTimeMs);
        startTimeMs = Math.max(startTimeMs, entry.startTimeMs);
      } else {
        updated.add(entry);
      }
    }
    if (!report.isRetired()) {
      updated.add(new Entry(report, timeMs, caughtUpTimeMs, startTimeMs));
    }
    entries.set(updated);
  }
}
