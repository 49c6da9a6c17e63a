package dev.ebb.api.codec;

/**
 * The varint that starts a {@link Schema.MapOf} outside a {@link Schema.ObjectOf}: the entry count,
 * and a flag if the objects in its keys count among those of the enclosing value. Without the flag,
 * each key has references of its own. Pipelines have no use for this class.
 */
public final class MapHeader {
  private static final long SHARED_KEYS_FLAG = 1L << 31;

  private MapHeader() {}

  /** Returns whether a value of {@code schema} may have a {@link Schema.ObjectOf}. */
  public static boolean hasObjects(Schema schema) {
    return schema
        .streamParts()
        .anyMatch(
            part ->
                part instanceof Schema.ObjectOf
                    || part instanceof Schema.Dynamic
                    || part instanceof Schema.Reference);
  }

  public static void writeHeader(int entryCount, boolean sharesKeys, Encoder encoder) {
    encoder.writeVarLong(sharesKeys && entryCount > 0 ? SHARED_KEYS_FLAG | entryCount : entryCount);
  }

  public static int getEntryCount(long header) {
    if (header >>> Integer.SIZE != 0) {
      throw new DecodingException("entry count of a map is " + header + ", and exceeds 32 bits");
    }
    return (int) (header & ~SHARED_KEYS_FLAG);
  }

  public static boolean sharesKeys(long header) {
    return (header & SHARED_KEYS_FLAG) != 0;
  }
}
