package dev.ebb.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryLinksTest {
  private final SharedCache shared = new SharedCache(/* capacityBytes= */ 0, /* hashSeed= */ 1);
  private final TaskCache cache = new TaskCache(shared);
  private final KeyBatch batch =
      cache.createKeyBatch(
          /* store= */ null,
          new MissListener() {
            @Override
            public void addMiss(byte[] key, int offset, int length) {}

            @Override
            public void finishMisses() {}
          });

  /** The larger target has a page to itself. */
  @ParameterizedTest
  @ValueSource(ints = {10, 100_000})
  void forgetsALinkIntoAFreedPage(int targetLength) {
    cache.write(encodeKey(0), new byte[1], 0, 1);
    cache.commit();
    cache.insertClean(encodeKey(1), new byte[targetLength], 0, targetLength);
    batch.getKeys().reserveIndexes(1);
    batch.getKeys().beginKey().writeByte(0);
    batch.getKeys().finishKey(0);
    batch.findKeys(0, 1);
    batch.prefetchLinks(0);
    batch.updateLink(0, 0, /* tag= */ 0, encodeKey(1), 0);

    shared.evictEntries();

    assertThat(cache.contains(encodeKey(1))).isFalse();
    assertThat(batch.updateLink(0, 0, /* tag= */ 0, encodeKey(0), 0))
        .as("it predicts nothing")
        .isTrue();
    assertThat(batch.updateLink(0, 0, /* tag= */ 0, encodeKey(1), 0))
        .as("the link is still in use")
        .isFalse();
  }

  private static Encoder encodeKey(int id) {
    var key = new Encoder();
    key.writeByte(id);
    return key;
  }
}
