package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.DecimalText;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class ShardSelectorTest {
  private final ShardSelector selector = new ShardSelector();

  @Test
  void agreesWithKafkaDefaultPartitioner() {
    var random = new Random(1);
    for (int step = 0; step < 10_000; step++) {
      long number = random.nextLong() >> random.nextInt(Long.SIZE);
      assertAgrees(KeyType.LONG, number);
      assertAgrees(KeyType.INT, (int) number);
      assertAgrees(KeyType.STRING, "é".repeat(step % 5) + number);
    }
    assertAgrees(KeyType.LONG, Long.MIN_VALUE);
    assertAgrees(KeyType.STRING, "");
  }

  @Test
  void hashesAShortNumberInOneWord() {
    var random = new Random(1);
    for (int step = 0; step < 10_000; step++) {
      long number = random.nextLong(100_000_000) >> random.nextInt(28);
      assertThat(ShardSelector.hashWord(DecimalText.encodeWord(number)))
          .as("key %s", number)
          .isEqualTo(selector.computeHash(KeyType.STRING, Long.toString(number)));
    }
  }

  private <K> void assertAgrees(KeyType<K> keyType, K key) {
    int expected =
        Utils.toPositive(Utils.murmur2(key.toString().getBytes(StandardCharsets.UTF_8))) % 997;
    assertThat(selector.selectShard(keyType, key, 997)).as("key %s", key).isEqualTo(expected);
  }
}
