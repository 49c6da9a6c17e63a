package dev.ebb.runtime.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordPackerTest {
  private final Random random = new Random(1);

  @Test
  void storesEachColumnInTheBitsOfItsRange() {
    byte[] packed =
        packAndVerify(
            256,
            record -> {
              record.writeSignedVarLong(1_767_225_600_000L + random.nextInt(1 << 14));
              record.writeSignedVarLong(-87_000_000 - random.nextInt(1 << 18));
              record.writeByte(1);
            });

    assertThat(packed).hasSizeBetween(4 * 256, 4 * 256 + 64);
  }

  @Test
  void keepsAColumnNarrowDespiteOutliers() {
    byte[] packed =
        packAndVerify(
            1000,
            record ->
                record.writeVarLong(random.nextLong(random.nextInt(100) == 0 ? 1L << 50 : 256)));

    assertThat(packed).hasSizeBetween(1000, 1400);
  }

  @Test
  void findsWordsBetweenVarintsAndStoresRepeatsOnce() {
    long[] hashes = random.longs(256).toArray();
    byte[] packed =
        packAndVerify(
            4000,
            record -> {
              record.writeVarLong(random.nextInt(1 << 20));
              record.writeLong(hashes[random.nextInt(hashes.length)]);
              record.writeVarLong(random.nextInt(16));
            });

    assertThat(packed).hasSizeBetween(4 * 4000 + 8 * 256, 5 * 4000);
  }

  @Test
  void storesAscendingNumbersAsDifferences() {
    long[] timeMs = {0};
    byte[] packed =
        packAndVerify(
            1000,
            record -> {
              timeMs[0] += random.nextInt(256);
              record.writeVarLong(timeMs[0]);
            });

    assertThat(packed).hasSizeBetween(1000, 1100);
  }

  @Test
  void storesDoublesWithFewDecimalPlacesAsIntegers() {
    double[] exceptions = {Double.NaN, -0.0, Math.PI, Double.NEGATIVE_INFINITY, 1e300};
    byte[] packed =
        packAndVerify(
            1000,
            record ->
                Codecs.DOUBLE.encode(
                    random.nextInt(200) == 0
                        ? exceptions[random.nextInt(exceptions.length)]
                        : (40_000_000 + random.nextInt(1 << 24)) / 1e6,
                    record));

    assertThat(packed).hasSizeBetween(3 * 1000, 3 * 1000 + 300);
  }

  @Test
  void storesIdsAsNumbersAndRepeatedTextsOnce() {
    List<String> countries = List.of("Chad", "Peru", "Japan", "Côte d'Ivoire");
    byte[] packed =
        packAndVerify(
            1000,
            record -> {
              Codecs.STRING.encode("user-%06d".formatted(random.nextInt(1 << 16)), record);
              Codecs.STRING.encode(countries.get(random.nextInt(countries.size())), record);
              record.writeLong(random.nextLong());
            });

    assertThat(packed).hasSizeBetween(10 * 1000, 10 * 1000 + 500);
  }

  @Test
  void keepsTheColumnsAfterANullTextAligned() {
    Codec<@Nullable String> codec = Codecs.ofNullable(Codecs.STRING);
    byte[] packed =
        packAndVerify(
            1000,
            record -> {
              codec.encode(random.nextInt(8) == 0 ? null : "tag-" + random.nextInt(4), record);
              codec.encode("item-" + (10_000 + random.nextInt(1 << 16)), record);
              record.writeLong(random.nextLong());
            });

    assertThat(packed).hasSizeLessThan(11 * 1000);
  }

  @Test
  void leavesLongBinaryContentWhole() {
    byte[] content = new byte[300];
    byte[] packed =
        packAndVerify(
            100,
            record -> {
              random.nextBytes(content);
              record.writeVarLong(random.nextInt(1 << 16));
              record.writeBytes(Bytes.wrap(content));
            });

    assertThat(Arrays.copyOfRange(packed, packed.length - content.length, packed.length))
        .isEqualTo(content);
  }

  @Test
  void padsToAQuarterOfTheRecords() {
    assertThat(packAndVerify(10_000, record -> record.writeVarLong(1 << 20)))
        .hasSizeBetween(10_000, 10_010);
  }

  @Test
  void restoresAnyMixOfNumbersAndOtherBytes() {
    for (int batch = 0; batch < 3000; batch++) {
      packRandomRecords(random.nextInt(batch % 100 == 0 ? 10_000 : 200));
    }
  }

  @Test
  void rejectsEveryTruncation() {
    for (int batch = 0; batch < 200; batch++) {
      byte[] packed = packRandomRecords(random.nextInt(30));
      for (int length = 0; length < packed.length; length += 1 + length / 32) {
        var input = new Decoder(new Bytes(packed, 0, length));
        assertThatThrownBy(() -> UnpackedRecords.readRecords(input))
            .isInstanceOf(DecodingException.class);
      }
    }
  }

  @Test
  void rejectsCorruptInputOrGivesBoundedRecordsWithValidLengths() {
    for (int batch = 0; batch < 20_000; batch++) {
      byte[] packed = packRandomRecords(random.nextInt(30));
      packed[random.nextInt(1 + random.nextInt(packed.length))] = (byte) random.nextInt();
      UnpackedRecords records;
      try {
        records = UnpackedRecords.readRecords(new Decoder(Bytes.wrap(packed)));
      } catch (DecodingException _) {
        continue;
      }
      assertThat(records.getRecords(0, records.getRecordCount()).length())
          .isLessThan(5 * packed.length);
      for (int index = 0; index < records.getRecordCount(); index++) {
        var record = new Decoder(records.getRecords(index, index + 1));
        assertThat(record.readLength()).isEqualTo(record.getRemaining());
      }
    }
  }

  private byte[] packRandomRecords(int recordCount) {
    int[] shifts = random.ints(random.nextInt(1 + random.nextInt(40)), -24, Long.SIZE).toArray();
    return packAndVerify(
        recordCount,
        record -> {
          for (int shift : random.nextInt(20) == 0 ? new int[0] : shifts) {
            if (shift < -12) {
              Codecs.STRING.encode(createText(-shift), record);
            } else if (shift < -6) {
              Codecs.DOUBLE.encode(random.nextInt() / Math.pow(10, -shift - 6), record);
            } else if (shift < 0) {
              record.writeLong(random.nextLong());
            } else {
              record.writeSignedVarLong(random.nextLong() >> shift);
            }
          }
          if (random.nextInt(10) == 0) {
            random
                .ints(random.nextInt(1 + random.nextInt(300)), 0, 256)
                .forEach(value -> record.writeByte(value & 0x81));
          }
        });
  }

  private String createText(int style) {
    return switch (random.nextInt(30) == 0 ? random.nextInt(6) : style % 6) {
      case 0 -> "";
      case 1 -> "id-" + (random.nextLong() >>> random.nextInt(Long.SIZE));
      case 2 -> "%07d".formatted(random.nextInt(1000));
      case 3 -> "the same start, " + random.nextInt(3) + ", and then the same long ending";
      case 4 -> "text é ".repeat(random.nextInt(30));
      default -> "key" + Long.toHexString(random.nextLong());
    };
  }

  private static byte[] packAndVerify(int recordCount, Consumer<Encoder> recordWriter) {
    var records = new Encoder();
    for (int index = 0; index < recordCount; index++) {
      var record = new Encoder();
      recordWriter.accept(record);
      records.writeBytes(record.asBytes());
    }
    var packed = new Encoder();
    RecordPacker packer = RecordPacker.getEmptyPacker();
    packer.addRecords(records.asBytes());
    packer.writeRecords(packed);
    var decoder = new Decoder(Bytes.wrap(packed.toByteArray()));
    assertThat(UnpackedRecords.readRecords(decoder).getRecords(0, recordCount))
        .isEqualTo(records.asBytes());
    assertThat(decoder.getRemaining()).isZero();
    return packed.toByteArray();
  }
}
