package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.SchemaHistory;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TaggedCodecTest {
  private interface Before {
    record Position(short x, char y) {}

    record Truck(String name, int speed, @Nullable Position position, long odometer) {}
  }

  private interface After {
    record Truck(
        long odometer, String name, Before.@Nullable Position position, boolean isParked) {}
  }

  private static final Codec<Before.Truck> TRUCK = Codecs.ofRecord(Before.Truck.class);

  @Test
  void writesFixedWidthFieldsAtFixedOffsets() {
    Codec<Before.Truck> codec = createCodec(SchemaHistory.EMPTY, 1, TRUCK, /* writesRows= */ true);

    assertThat(HexFormat.of().formatHex(codec.toByteArray(new Before.Truck("a", 1, null, 2))))
        .isEqualTo("81" + "01000000" + "0000000000" + "0200000000000000" + "0161");
    assertThat(
            HexFormat.of()
                .formatHex(
                    codec.toByteArray(
                        new Before.Truck("", -1, new Before.Position((short) -2, 'b'), 2))))
        .isEqualTo("81" + "ffffffff" + "01feff6200" + "0200000000000000" + "00");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "300, true", "300, false"})
  void readsBothLayoutsOfEachSchema(int version, boolean writesRows) {
    SchemaHistory history = SchemaHistory.EMPTY.addSchema(version, TRUCK.getSchema());
    for (Before.Position position :
        Arrays.asList(null, new Before.Position((short) -300, '\uFFFF'))) {
      var truck = new Before.Truck("a", 5, position, -9);
      byte[] stored = createCodec(history, version, TRUCK, writesRows).toByteArray(truck);

      assertThat(createCodec(history, version, TRUCK, writesRows).fromByteArray(stored))
          .isEqualTo(truck);
      assertThat(createCodec(history, version, TRUCK, !writesRows).fromByteArray(stored))
          .isEqualTo(truck);
      assertThat(
              createCodec(history, version + 1, Codecs.ofRecord(After.Truck.class), writesRows)
                  .fromByteArray(stored))
          .isEqualTo(new After.Truck(-9, "a", position, /* isParked= */ false));
    }
  }

  private static <V> Codec<V> createCodec(
      SchemaHistory earlier, int version, Codec<V> codec, boolean writesRows) {
    SchemaHistory history = earlier.addSchema(version, codec.getSchema());
    return TaggedCodec.create(
        history,
        codec,
        writesRows,
        new HistoryDecoder<>(tag -> SchemaConversion.createReader(history.getSchema(tag), codec)));
  }
}
