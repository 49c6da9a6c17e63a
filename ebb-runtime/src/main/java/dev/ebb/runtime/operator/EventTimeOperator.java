package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.keyed.TaskValue;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.compat.LegacyMergedWatermark;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Passes records on, and derives their partition's watermark. Each source of a connector has its
 * own {@link EventClock}, since it is read at its own pace. All ordinary producers share one.
 */
final class EventTimeOperator extends Operator implements WatermarkSource {
  /** The {@code disconnectTimeMs} is 0 unless producers may still be reconnecting. */
  private record Progress(
      ProducerClock producers,
      IdleTimer idleTimer,
      Map<Long, EventClock> clocksBySource,
      LegacyMergedWatermark merged,
      InheritedTime inherited,
      long disconnectTimeMs) {
    /** Returns whether its producers held back the watermark. */
    boolean isAwaited() {
      return !merged.current().isIdle()
          && (producers.clock().hasRecords() || clocksBySource.isEmpty());
    }

    /** Returns the age that its latest event time had on arrival. */
    long getDelayMs() {
      return producers.clock().advanceTimeMs() - producers.clock().maxEventTimeMs();
    }

    long getAwaitedTimeMs() {
      return Math.max(producers.clock().maxEventTimeMs(), inherited.holdMs());
    }
  }

  private record Version1Progress(
      EventClock producers,
      IdleTimer idleTimer,
      Map<Long, EventClock> clocksBySource,
      LegacyMergedWatermark merged) {
    static Version1Progress create(EventClock producers, IdleTimer idleTimer) {
      return new Version1Progress(producers, idleTimer, Map.of(), LegacyMergedWatermark.INITIAL);
    }

    Progress upgrade() {
      return new Progress(
          ProducerClock.of(producers), idleTimer, clocksBySource, merged, InheritedTime.NONE, 0);
    }
  }

  private record LegacyProgress(long maxEventTimeMs, IdleTimer idleTimer) {
    Version1Progress upgrade() {
      return Version1Progress.create(
          EventClock.restore(maxEventTimeMs, idleTimer.lastStepTimeMs()), idleTimer);
    }
  }

  static final String TABLE_PREFIX = "event-time/";

  /** Partitions whose delays differ by less are equally current. */
  private static final long MIN_LAG_MS = 2000;

  /** Exceeds librdkafka's default {@code reconnect.backoff.max.ms} by a metadata refresh. */
  private static final long MIN_RECONNECT_TIMEOUT_MS = 12_000;

  /** librdkafka's default {@code socket.timeout.ms}, for which it waits for a paused worker. */
  private static final long MAX_RECONNECT_TIMEOUT_MS = 60_000;

  private static final long NO_TIME = -1;
  private static final Codec<Progress> PROGRESS_CODEC =
      EventTimeCodec.of(Version1Progress.class, LegacyProgress.class, LegacyProgress::upgrade)
          .addVersion(Progress.class, Version1Progress::upgrade);

  private final Stage.EventTime settings;
  private final long idleTimeoutMs;
  private final long reconnectTimeoutMs;
  private final long maxSkewMs;
  private final MergedWatermark.Limits limits;
  private final TaskValue<Progress> progress;

  /** The batch's event times, if ordinary producers have sent it. */
  private final LongArrayList batchTimesMs = new LongArrayList();

  /** The batch's latest event time that is not ahead of the task's time. */
  private long batchMaxTimeMs = NO_TIME;

  /** The same for the time at which a source got the batch, which is earlier in a backlog. */
  private long batchMaxSourceTimeMs = NO_TIME;

  EventTimeOperator(ChainContext chain, Stage stage, Stage.EventTime settings) {
    super(chain, stage);
    this.settings = settings;
    idleTimeoutMs = settings.idleTimeout().toMillis();
    reconnectTimeoutMs =
        Math.clamp(idleTimeoutMs, MIN_RECONNECT_TIMEOUT_MS, MAX_RECONNECT_TIMEOUT_MS);
    maxSkewMs = settings.maxSkew().toMillis();
    limits = MergedWatermark.Limits.of(List.of(stage));
    progress =
        new TaskValue<>(
            chain.state,
            TABLE_PREFIX + stage.name(),
            PROGRESS_CODEC,
            Version1Progress.create(EventClock.createEmpty(0), IdleTimer.UNSTARTED).upgrade());
  }

  /**
   * Returns the stored value of a partition that takes keys from those with {@code values}, and may
   * take a source from any of those with {@code allValues}. It holds the watermark for those with
   * {@code heldValues}, so that one partition waits for each old one that lags.
   */
  static byte[] mergeStoredValues(
      List<byte[]> values, List<byte[]> heldValues, Collection<byte[]> allValues) {
    List<Progress> predecessors = values.stream().map(PROGRESS_CODEC::fromByteArray).toList();
    EventClock producers =
        predecessors.stream()
            .map(each -> each.producers.clock())
            .filter(EventClock::hasRecords)
            .min(Comparator.comparingLong(EventClock::maxEventTimeMs))
            .orElse(EventClock.createEmpty(0));
    long latestMs =
        predecessors.stream()
            .mapToLong(
                each -> Math.max(each.producers.getLatestTimeMs(), each.inherited.latestMs()))
            .reduce(0, Math::max);
    long holdMs =
        heldValues.stream()
            .map(PROGRESS_CODEC::fromByteArray)
            .filter(Progress::isAwaited)
            .mapToLong(Progress::getAwaitedTimeMs)
            .reduce(latestMs, Math::min);
    var clocksBySource = new TreeMap<Long, EventClock>();
    allValues.forEach(
        value -> clocksBySource.putAll(PROGRESS_CODEC.fromByteArray(value).clocksBySource));
    return PROGRESS_CODEC.toByteArray(
        new Progress(
            ProducerClock.of(producers),
            IdleTimer.UNSTARTED,
            clocksBySource,
            LegacyMergedWatermark.INITIAL,
            new InheritedTime(
                holdMs,
                latestMs,
                findLaggingInputs(
                    predecessors,
                    heldValues.stream().map(PROGRESS_CODEC::fromByteArray).toList(),
                    latestMs)),
            /* disconnectTimeMs= */ 0));
  }

  private static LaggingInputs findLaggingInputs(
      List<Progress> predecessors, List<Progress> held, long latestMs) {
    List<Progress> active =
        predecessors.stream().filter(each -> each.producers.clock().hasRecords()).toList();
    long minDelayMs = active.stream().mapToLong(Progress::getDelayMs).min().orElse(0);
    var isAwaitedByTime = new TreeMap<Long, Boolean>();
    for (Progress old : active) {
      if (old.isAwaited()
          && !old.merged.current().isSkewed()
          && old.getDelayMs() - minDelayMs > MIN_LAG_MS
          && latestMs - old.getAwaitedTimeMs() > MIN_LAG_MS) {
        isAwaitedByTime.merge(old.getAwaitedTimeMs(), held.contains(old), Boolean::logicalOr);
      }
      old.inherited
          .lagging()
          .inputs()
          .forEach(
              input ->
                  isAwaitedByTime.merge(
                      input.timeMs(), input.isAwaited() && held.contains(old), Boolean::logicalOr));
    }
    return new LaggingInputs(
        isAwaitedByTime.entrySet().stream()
            .map(
                each ->
                    new LaggingInputs.Input(each.getKey(), each.getValue(), IdleTimer.UNSTARTED))
            .toList(),
        latestMs);
  }

  @Override
  void process(Object record, int keyIndex) {
    long timeMs = Math.max(0, settings.timeSelector().applyAsLong(record));
    if (timeMs - chain.timeMs <= maxSkewMs || chain.follows(ReplayRules.UNLIMITED_SKEW)) {
      timeMs = Math.min(timeMs, chain.timeMs);
      batchMaxTimeMs = Math.max(batchMaxTimeMs, timeMs);
      SourceReport source = chain.sourceReport;
      if (source == null && watermark != null && !chain.isSpeculative) {
        batchTimesMs.add(timeMs);
      }
      if (source != null && timeMs - source.maxTimestampMs() <= maxSkewMs) {
        batchMaxSourceTimeMs = Math.max(batchMaxSourceTimeMs, timeMs);
      }
    }
    emit(record);
  }

  @Override
  public Watermark loadWatermark() {
    return progress.get().merged.current();
  }

  @Override
  public void applyStall(Stall stall) {
    Progress previous = progress.get();
    boolean isNew = previous.idleTimer.equals(IdleTimer.UNSTARTED);
    progress.set(
        new Progress(
            previous.producers.applyStall(stall, idleTimeoutMs, chain.timeMs),
            previous.idleTimer.applyStall(stall, idleTimeoutMs, chain.timeMs),
            previous.clocksBySource,
            previous.merged.applyStall(stall.durationMs(), limits, chain.timeMs),
            previous.inherited.withLagging(
                previous
                    .inherited
                    .lagging()
                    .updateTimers(
                        timer -> timer.applyStall(stall, idleTimeoutMs, chain.timeMs),
                        idleTimeoutMs)),
            stall.hasLostConnections() && !isNew ? chain.timeMs : previous.disconnectTimeMs));
  }

  @Override
  public Watermark updateWatermark() {
    Progress previous = progress.get();
    ProducerClock producers = previous.producers;
    InheritedTime inherited = previous.inherited;
    IdleTimer idleTimer = previous.idleTimer.advanceTime(idleTimeoutMs, chain.timeMs);
    if (chain.sourceReport == null && isBatchPlausible(producers.clock())) {
      boolean wasIdle = previous.idleTimer.hasExpired(idleTimeoutMs);
      producers =
          chain.follows(ReplayRules.UNTRACKED_PRODUCER_SKEW)
              ? ProducerClock.of(addBatch(producers.clock(), wasIdle))
              : producers.addBatch(batchTimesMs, wasIdle, settings, chain.timeMs);
      idleTimer = IdleTimer.start(chain.timeMs);
      inherited = inherited.releaseHold();
    }
    producers = producers.advanceTime(settings, chain.timeMs);
    inherited =
        inherited.withLagging(
            inherited
                .lagging()
                .addBatch(batchTimesMs, settings.maxDisorder().toMillis(), chain.timeMs)
                .updateTimers(
                    timer -> timer.advanceTime(idleTimeoutMs, chain.timeMs), idleTimeoutMs));
    if (idleTimer.idleMs() > previous.idleTimer.idleMs() && !idleTimer.hasExpired(idleTimeoutMs)) {
      // A producer may be waiting for another task. If that is down, the handoff reveals the stall.
      chain.requestWatermarkRepeat();
    }
    long disconnectTimeMs =
        chain.timeMs < getReconnectDeadlineMs(previous) ? previous.disconnectTimeMs : 0;
    // This confirms older advances, so that recurring failovers do not keep all windows open.
    long caughtUpTimeMs =
        disconnectTimeMs == 0
            ? Watermark.ALWAYS_CAUGHT_UP
            : Math.max(0, disconnectTimeMs - reconnectTimeoutMs);
    Watermark producerWatermark =
        inherited.adjustWatermark(
            producers
                .clock()
                .toWatermark(settings, idleTimer.hasExpired(idleTimeoutMs), caughtUpTimeMs),
            settings.maxDisorder().toMillis());

    var clocksBySource = new TreeMap<Long, EventClock>();
    var inputs = new ArrayList<Watermark>();
    for (SourceTable.Entry source : chain.listSources()) {
      EventClock clock = updateSourceClock(source, previous);
      clocksBySource.put(source.report().id(), clock);
      inputs.add(clock.toWatermark(settings, isIdle(source, clock), source.caughtUpTimeMs()));
    }
    if (producers.clock().hasRecords()) {
      inputs.add(producerWatermark);
    }
    LegacyMergedWatermark merged =
        clocksBySource.isEmpty()
            ? new LegacyMergedWatermark(producerWatermark, 0)
            : previous.merged.mergeInputs(inputs, limits, chain.timeMs);
    progress.set(
        new Progress(producers, idleTimer, clocksBySource, merged, inherited, disconnectTimeMs));
    batchTimesMs.clear();
    batchMaxTimeMs = NO_TIME;
    batchMaxSourceTimeMs = NO_TIME;
    return merged.current();
  }

  @Override
  public long getUpdateTimeMs() {
    Progress current = progress.peek();
    return current == null
        ? 0
        : Math.min(
            Math.min(
                current.idleTimer.getNextStepTimeMs(idleTimeoutMs),
                getReconnectDeadlineMs(current)),
            Math.min(current.producers.getUpdateTimeMs(), current.merged.getUpdateTimeMs()));
  }

  private long getReconnectDeadlineMs(Progress current) {
    return current.disconnectTimeMs == 0
        ? Long.MAX_VALUE
        : current.disconnectTimeMs + reconnectTimeoutMs;
  }

  private EventClock updateSourceClock(SourceTable.Entry source, Progress previous) {
    long id = source.report().id();
    EventClock clock =
        previous.clocksBySource.getOrDefault(id, EventClock.createEmpty(chain.timeMs));
    return chain.sourceReport != null && chain.sourceReport.id() == id && isBatchPlausible(clock)
        ? addBatch(clock, isIdle(source, clock))
        : clock;
  }

  /** Only the time for which the source is known to have had no records counts. */
  private boolean isIdle(SourceTable.Entry source, EventClock clock) {
    return source.caughtUpTimeMs() - clock.activityTimeMs() >= idleTimeoutMs;
  }

  private boolean isBatchPlausible(EventClock clock) {
    return batchMaxTimeMs != NO_TIME
        && clock.isPlausible(getBatchTimeMs(), getMaxLagMs(), chain.timeMs);
  }

  private EventClock addBatch(EventClock clock, boolean wasIdle) {
    return clock.addEventTime(getBatchTimeMs(), wasIdle, getMaxLagMs(), chain.timeMs);
  }

  /** A source's timestamps that precede all of the batch's event times are no clock readings. */
  private long getBatchTimeMs() {
    return batchMaxSourceTimeMs == NO_TIME ? batchMaxTimeMs : batchMaxSourceTimeMs;
  }

  private long getMaxLagMs() {
    return chain.follows(ReplayRules.UNLIMITED_SKEW) ? Long.MAX_VALUE : limits.maxLagMs();
  }
}
