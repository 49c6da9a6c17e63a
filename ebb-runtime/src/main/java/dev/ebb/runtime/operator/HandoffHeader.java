package dev.ebb.runtime.operator;

/**
 * The number at the start of each handoff. It names a link, and says whether a watermark of an
 * earlier release follows.
 */
public final class HandoffHeader {
  private HandoffHeader() {}

  static int ofRecord(int linkIndex) {
    return 2 * linkIndex;
  }

  static int ofWatermark(int linkIndex) {
    return 2 * linkIndex + 1;
  }

  public static long getLinkIndex(long header) {
    return header >>> 1;
  }

  public static boolean isWatermark(long header) {
    return (header & 1) != 0;
  }
}
