package dev.ebb.runtime.handoff;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.eventtime.SendTime;
import org.jspecify.annotations.Nullable;

/** The number at the start of each handoff. It names a link, and says what follows. */
public final class HandoffHeader {
  private static final int RUN_FLAG = 1 << 21;
  private static final int DEAD_LETTER_FLAG = 1 << 20;
  private static final int ORIGIN_FLAG = 1 << 19;
  private static final int END_OF_ROWS_FLAG = 1 << 18;
  private static final int SEND_TIME_FLAG = 1 << 17;
  private static final int FLAGS =
      RUN_FLAG | DEAD_LETTER_FLAG | SEND_TIME_FLAG | ORIGIN_FLAG | END_OF_ROWS_FLAG;

  private HandoffHeader() {}

  public static int ofRecord(int linkIndex) {
    return 2 * linkIndex; // The lowest bit is unused. Stored dead letters have this form.
  }

  /** Returns the {@code header} of a record that its {@code RecordOrigin} follows. */
  public static int addOrigin(int header) {
    return header | ORIGIN_FLAG;
  }

  public static boolean hasOrigin(long header) {
    return (header & ORIGIN_FLAG) != 0;
  }

  /** Returns the {@code header} of a record that its {@link SendTime} precedes. */
  public static int addSendTime(int header) {
    return header | SEND_TIME_FLAG;
  }

  /** Appends {@code header}, and {@code sendTime} if there is one. */
  public static void writeHeader(int header, @Nullable SendTime sendTime, Encoder handoff) {
    if (sendTime == null) {
      handoff.writeVarLong(header);
    } else {
      handoff.writeVarLong(addSendTime(header));
      sendTime.encode(handoff);
    }
  }

  /** Reads the send time that follows {@code header}, or returns null if there is none. */
  public static @Nullable SendTime readSendTime(long header, Decoder handoff) {
    return (header & SEND_TIME_FLAG) == 0 ? null : SendTime.decode(handoff);
  }

  /** Starts a {@link HandoffRun}. */
  static int ofRun(int linkIndex) {
    return ofRecord(linkIndex) | RUN_FLAG;
  }

  public static boolean isRun(long header) {
    return (header & RUN_FLAG) != 0;
  }

  /** Precedes a {@link CopyLoad.EndOfRows}. */
  public static int ofEndOfRows(int linkIndex) {
    return ofRecord(linkIndex) | END_OF_ROWS_FLAG;
  }

  public static boolean isEndOfRows(long header) {
    return (header & END_OF_ROWS_FLAG) != 0;
  }

  /** Precedes a dead letter that a task passes to another of the link's target chain. */
  public static int ofDeadLetter(int linkIndex) {
    return ofRecord(linkIndex) | DEAD_LETTER_FLAG;
  }

  public static boolean isDeadLetter(long header) {
    return (header & DEAD_LETTER_FLAG) != 0;
  }

  public static long getLinkIndex(long header) {
    return (header & ~FLAGS) >>> 1;
  }
}
