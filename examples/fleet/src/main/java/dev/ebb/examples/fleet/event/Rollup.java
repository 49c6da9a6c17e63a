package dev.ebb.examples.fleet.event;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.json.Json;
import java.util.HexFormat;

/**
 * Sums over one region and minute: either a contribution to a row, or the whole row.
 *
 * @param checksum the sum of the positions' digests, modulo 2^64
 */
public record Rollup(
    RollupKey key,
    long positions,
    long meters,
    long offMeters,
    long unrouted,
    long points,
    long alerts,
    long checksum) {
  public static final Codec<Rollup> CODEC = Codecs.ofRecord(Rollup.class);

  record Output(
      int region,
      long minute,
      long positions,
      long meters,
      @JsonProperty("off_meters") long offMeters,
      long unrouted,
      long points,
      long alerts,
      String checksum) {}

  private static final Format<Output> FORMAT = Json.createFormat(Output.class);

  public static Rollup ofSample(DriverSample sample) {
    boolean isUnrouted = sample.offMeters() == DriverSample.UNROUTED;
    return new Rollup(
        sample.rollupKey(),
        /* positions= */ 1,
        sample.meters(),
        isUnrouted ? 0 : sample.offMeters(),
        isUnrouted ? 1 : 0,
        sample.penalty() == null ? 0 : sample.penalty().points(),
        /* alerts= */ 0,
        sample.digest().value());
  }

  public static Rollup ofAlert(Incident incident) {
    var key = RollupKey.ofTimestamp(incident.region(), incident.timestampMs());
    return new Rollup(key, 0, 0, 0, 0, 0, /* alerts= */ 1, 0);
  }

  /** Returns the sum with {@code other}, which has the same key. */
  public Rollup plus(Rollup other) {
    return new Rollup(
        key,
        positions + other.positions,
        meters + other.meters,
        offMeters + other.offMeters,
        unrouted + other.unrouted,
        points + other.points,
        alerts + other.alerts,
        checksum + other.checksum);
  }

  public Message toMessage() {
    return FORMAT.toMessage(
        Integer.toString(key.region()),
        new Output(
            key.region(),
            key.minute(),
            positions,
            meters,
            offMeters,
            unrouted,
            points,
            alerts,
            HexFormat.of().toHexDigits(checksum)));
  }
}
