package dev.ebb.runtime.eventtime;

import dev.ebb.api.Stage;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** See {@link Stage.RecordTimes}. Handoffs carry it to the stages that compare send times. */
public record SendTime(long arrivalTimeMs, long ageMs, long clockId, boolean isContinuous)
    implements Stage.RecordTimes {
  /** Returns the times of a record that has no usable timestamp. */
  public static SendTime ofArrival(long arrivalTimeMs) {
    return new SendTime(arrivalTimeMs, /* ageMs= */ 0, NO_CLOCK_ID, /* isContinuous= */ false);
  }

  public static SendTime decode(Decoder decoder) {
    long arrivalTimeMs = decoder.readVarLong();
    long ageMs = decoder.readVarLong();
    long clock = decoder.readVarLong();
    return new SendTime(arrivalTimeMs, ageMs, clock >>> 1, (clock & 1) != 0);
  }

  public void encode(Encoder encoder) {
    encoder.writeVarLong(arrivalTimeMs);
    encoder.writeVarLong(ageMs);
    encoder.writeVarLong(2 * clockId + (isContinuous ? 1 : 0));
  }

  /** Returns whether {@code other} differs only by up to {@code toleranceMs} in its times. */
  public boolean isCloseTo(SendTime other, long toleranceMs) {
    return clockId == other.clockId
        && isContinuous == other.isContinuous
        && Math.abs(arrivalTimeMs - other.arrivalTimeMs) <= toleranceMs
        && Math.abs(getSendTimeMs() - other.getSendTimeMs()) <= toleranceMs;
  }
}
