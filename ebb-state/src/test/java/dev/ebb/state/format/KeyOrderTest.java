package dev.ebb.state.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import org.junit.jupiter.api.Test;

final class KeyOrderTest {
  @Test
  void sequenceIsInNumericOrderAcrossVarintLengths() {
    long firstHash = KeyOrder.computeHash(createKey(0));
    var neighbor = new Encoder();

    for (int number : new int[] {1, 127, 128, 16_383, 16_384, Integer.MAX_VALUE}) {
      assertThat(KeyOrder.computeHash(createKey(number))).isEqualTo(firstHash + number);
      assertThat(KeyOrder.selectNeighbor(createKey(number), -1, neighbor)).isTrue();
      assertThat(neighbor.asBytes()).isEqualTo(createKey(number - 1).asBytes());
    }
  }

  @Test
  void keysWithoutSuchANumberHaveNoNeighbor() {
    var neighbor = new Encoder();
    assertThat(KeyOrder.selectNeighbor(createKey(1), -2, neighbor)).isFalse();

    var key = new Encoder();
    assertThat(KeyOrder.selectNeighbor(key, 1, neighbor)).isFalse();
    key.writeByte(3);
    assertThat(KeyOrder.selectNeighbor(key, 1, neighbor)).isFalse();
    key.writeByte(-1);
    assertThat(KeyOrder.selectNeighbor(key, 1, neighbor)).isFalse();
  }

  @Test
  void hashOfTheStoredFormatIsUnchanged() {
    assertThat(KeyOrder.computeHash(createKey(300))).isEqualTo(243_688_218_758_406_618L);
  }

  private static Encoder createKey(long number) {
    var key = new Encoder();
    key.writeByte(3);
    key.writeVarLong(17_000);
    key.writeVarLong(number);
    return key;
  }
}
