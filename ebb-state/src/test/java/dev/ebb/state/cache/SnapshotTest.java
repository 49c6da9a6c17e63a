package dev.ebb.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntrySource;
import dev.ebb.state.format.KeyOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  /** The values fill many pages of different sizes, whose addresses the allocator chooses. */
  @Test
  void ordersEqualHashesIndependentlyOfAddresses() throws IOException {
    var cache = new TaskCache(new SharedCache(1 << 20, 0));
    var random = new SplittableRandom(1);
    var keys = new ArrayList<byte[]>();
    for (int prefix = 0; prefix < 256; prefix++) {
      keys.add(new byte[] {(byte) prefix});
      keys.add(new byte[] {(byte) prefix, 0});
    }
    assertThat(computeHash(keys.get(0))).isEqualTo(computeHash(keys.get(1)));
    for (byte[] key : keys) {
      var encodedKey = new Encoder();
      encodedKey.writeRaw(key, 0, key.length);
      var value = new byte[1 << random.nextInt(18)];
      cache.write(encodedKey, value, 0, value.length);
    }
    cache.commit();

    Snapshot snapshot = cache.startFlush();
    List<String> actualKeys = readKeys(snapshot.openSource());
    snapshot.free();

    keys.sort(Comparator.comparingLong(SnapshotTest::computeHash));
    assertThat(actualKeys).isEqualTo(keys.stream().map(HexFormat.of()::formatHex).toList());
  }

  private static long computeHash(byte[] key) {
    return KeyOrder.computeHash(key, 0, key.length);
  }

  private static List<String> readKeys(EntrySource source) throws IOException {
    var keys = new ArrayList<String>();
    while (source.advance()) {
      keys.add(HexFormat.of().formatHex(source.getEntry().getKey().toByteArray()));
    }
    return keys;
  }
}
