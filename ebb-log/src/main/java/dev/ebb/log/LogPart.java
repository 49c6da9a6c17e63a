package dev.ebb.log;

import dev.ebb.api.codec.Bytes;

/**
 * A part of a log entry. A reader asks for the parts of one tag, which is not negative. A part for
 * several readers has the {@linkplain #mergeTags merger} of their tags.
 */
public record LogPart(long tag, Bytes payload) {
  /** Returns a tag that matches what either of the two does. It is a negative Bloom filter. */
  public static long mergeTags(long first, long second) {
    return toFilter(first) | toFilter(second);
  }

  /** Returns whether a reader of {@code tag} gets a part. It may get merged parts of others too. */
  public static boolean matchesTag(long partTag, long tag) {
    return partTag < 0 ? mergeTags(partTag, tag) == partTag : partTag == tag;
  }

  private static long toFilter(long tag) {
    if (tag < 0) {
      return tag;
    }
    long hash = tag * 0x9E3779B97F4A7C15L;
    return Long.MIN_VALUE | (1L << (hash >>> 58)) | (1L << (hash >>> 52));
  }
}
