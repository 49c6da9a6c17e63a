package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.cache.TaskCache;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells from a sample whether a task uses the entries that it reads ahead. Many slow sequences
 * exceed the cache, which then evicts those entries before their turn, and others with them.
 */
final class ReadAheadScore {
  private static final int MAX_SAMPLE_COUNT = 32;
  private static final int MAX_SCORE = 32;

  /** An entry that is used saves a request, which costs as much as the bytes of several. */
  private static final int USE_SCORE = 4;

  /** While reading ahead does not pay, one read in this many still does it. */
  private static final int READS_PER_PROBE = 16;

  private final Set<Bytes> sampledKeys = new HashSet<>();
  private int score = MAX_SCORE;
  private int readCount;

  boolean isProfitable() {
    return score > 0;
  }

  boolean allowsNextRead() {
    return isProfitable() || ++readCount % READS_PER_PROBE == 0;
  }

  /** Call it for one entry of each read. */
  void sampleEntry(Bytes key) {
    if (sampledKeys.size() < MAX_SAMPLE_COUNT) {
      sampledKeys.add(Bytes.wrap(key.toByteArray()));
    }
  }

  void recordFirstRead(Bytes key) {
    if (!sampledKeys.isEmpty() && sampledKeys.remove(key)) {
      score = Math.min(score + USE_SCORE, MAX_SCORE);
    }
  }

  void countEvictions(TaskCache cache, Encoder buffer) {
    int previousCount = sampledKeys.size();
    sampledKeys.removeIf(
        key -> {
          buffer.clear();
          buffer.writeRaw(key.array(), key.offset(), key.length());
          return !cache.contains(buffer);
        });
    score = Math.max(score - (previousCount - sampledKeys.size()), 1 - USE_SCORE);
  }
}
