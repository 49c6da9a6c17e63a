package dev.ebb.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry that a hint has found may change before it is read. */
class PrefetcherTest {
  private final SharedCache shared = new SharedCache(/* capacityBytes= */ 0, /* hashSeed= */ 1);
  private final TaskCache cache = new TaskCache(shared);
  private final Encoder key = new Encoder();

  @BeforeEach
  void prefetchEntryTwice() {
    key.writeInt(17);
    cache.insertClean(key, new byte[1], 0, 1);
    cache.addPrefetch(key, 0);
    cache.addPrefetch(key, 0);
    cache.runPrefetches();
  }

  @Test
  void findsTheReplacementOfAHintedEntry() {
    cache.write(key, new byte[100], 0, 100);

    assertThat(CacheEntry.getValueLength(cache.find(key))).isEqualTo(100);
  }

  @Test
  void findsNoHintedEntryThatWasEvicted() {
    shared.evictEntries();

    assertThat(cache.find(key)).isEqualTo(CacheEntry.NONE);
  }

  @Test
  void findsNoHintedEntryOfAnotherKey() {
    key.writeByte(0);

    assertThat(cache.find(key)).isEqualTo(CacheEntry.NONE);
  }
}
