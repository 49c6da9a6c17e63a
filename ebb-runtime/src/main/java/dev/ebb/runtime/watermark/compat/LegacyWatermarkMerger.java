package dev.ebb.runtime.watermark.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;
import java.util.List;
import java.util.function.Function;

/** The stored forms of a stage's watermark over its senders, in the first three releases. */
public final class LegacyWatermarkMerger {
  private record Progress(
      int version, List<Watermark> inputs, LegacyMergedWatermark merged, InputOutage outage) {}

  private record Version1Progress(
      int version, List<Watermark> inputs, LegacyMergedWatermark merged) {
    Progress upgrade() {
      return new Progress(version, inputs, merged, InputOutage.NONE);
    }
  }

  private record LegacyProgress(
      int version, List<BasicWatermark> inputs, BasicWatermark merged, long holdEndMs) {
    Version1Progress upgrade() {
      return new Version1Progress(
          version,
          inputs.stream().map(BasicWatermark::extend).toList(),
          new LegacyMergedWatermark(merged.extend(), holdEndMs));
    }
  }

  public static final String TABLE_PREFIX = "watermark-inputs/";

  /** Starts the names of tables that only those releases used. */
  public static final String BROADCAST_TABLE_PREFIX = "watermark-broadcast/";

  private static final EventTimeCodec<Progress> PROGRESS_CODEC =
      EventTimeCodec.of(Version1Progress.class, LegacyProgress.class, LegacyProgress::upgrade)
          .addVersion(Progress.class, Version1Progress::upgrade);

  private LegacyWatermarkMerger() {}

  /** Returns a codec of {@code type} that also reads this class's stored values. */
  public static <V extends Record> Codec<V> extendCodec(
      Class<V> type, Function<MergedWatermark, V> upgrade) {
    return PROGRESS_CODEC.addLevels(type, stored -> upgrade.apply(stored.merged.upgrade()));
  }
}
