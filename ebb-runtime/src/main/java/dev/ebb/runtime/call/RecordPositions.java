package dev.ebb.runtime.call;

/**
 * Names records by their origin, so that a retry repeats the name in whichever block it runs. An
 * input's position is its sender and its sequence number, and an output's is the position of its
 * call and its index among that call's outputs. Each is folded into a polynomial hash.
 */
public final class RecordPositions {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** What a position starts from. Stored requests to skip a record depend on the names. */
  public enum Origin {
    PRODUCER,
    ANONYMOUS_PRODUCER,
    SLICE,
    PARSED_BATCH,
    DEAD_LETTER,
    TIMER,
    COMBINE_BUFFER;

    private final long seed = derivePosition(0, name().hashCode());

    /** Returns the position that the coordinates {@code first} and {@code second} identify. */
    public long createPosition(long first, long second) {
      return derivePosition(derivePosition(seed, first), second);
    }
  }

  private RecordPositions() {}

  /** Returns the position of element {@code index} of {@code parent}. */
  public static long derivePosition(long parent, long index) {
    return (parent + index + 1) * MULTIPLIER;
  }
}
