package dev.ebb.worker.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ColumnPackerTest {
  private final Random random = new Random(1);
  private final ColumnPacker packer = new ColumnPacker();

  @Test
  void storesEachColumnInTheBitsOfItsRange() {
    int packedSize =
        packAndVerify(
            256,
            record -> {
              record.writeSignedVarLong(1_767_225_600_000L + random.nextInt(64));
              record.writeSignedVarLong(-87_000_000 - random.nextInt(1024));
              record.writeByte(1);
            });

    assertThat(packedSize).isBetween(2 * 256, 2 * 256 + 20);
  }

  @Test
  void restoresAnyMixOfNumbersAndOtherBytes() {
    int packedCount = 0;
    for (int batch = 0; batch < 3000; batch++) {
      int[] shifts = random.ints(random.nextInt(5), 7, Long.SIZE).toArray();
      int packedSize =
          packAndVerify(
              random.nextInt(200),
              record -> {
                if (random.nextInt(20) == 0) {
                  random
                      .ints(random.nextInt(12), 0, 256)
                      .forEach(value -> record.writeByte(value & 0x81));
                  return;
                }
                for (int shift : shifts) {
                  record.writeSignedVarLong(random.nextLong() >> shift);
                }
              });
      packedCount += packedSize > 0 ? 1 : 0;
    }
    assertThat(packedCount).isBetween(1000, 2500);
  }

  /** Returns the packed size, or 0 if the records were not packed. */
  private int packAndVerify(int recordCount, Consumer<Encoder> recordWriter) {
    var records = new Encoder();
    var offsets = new int[recordCount + 1];
    for (int index = 1; index <= recordCount; index++) {
      recordWriter.accept(records);
      offsets[index] = records.getSize();
    }
    var packed = new Encoder();
    if (packer.tryPack(records.toByteArray(), offsets, packed)) {
      var decoder = new Decoder(packed.asBytes());
      assertThat(ColumnPacker.unpackRecords(decoder, recordCount)).isEqualTo(records.asBytes());
      assertThat(decoder.getRemaining()).isZero();
    } else {
      assertThat(packed.getSize()).isZero();
    }
    return packed.getSize();
  }
}
