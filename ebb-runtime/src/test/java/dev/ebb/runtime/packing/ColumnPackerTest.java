package dev.ebb.runtime.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellCodec;
import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.packing.RandomTypes.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The usual encoding of random types is the oracle. {@code -Dseed} selects other types. */
class ColumnPackerTest {
  private record Subject(Class<?> type, Codec<Object> codec, CellCodec cells) {}

  private static final long SEED = Long.getLong("seed", 1);
  private static final Codec<Hash> HASH_CODEC =
      new Codec<>() {
        @Override
        public void encode(Hash hash, Encoder encoder) {
          encoder.writeLong(hash.value());
        }

        @Override
        public Hash decode(Decoder decoder) {
          return new Hash(decoder.readLong());
        }

        @Override
        public Schema getSchema() {
          return Schema.Scalar.FIXED_LONG;
        }
      };

  private static final List<Subject> SUBJECTS = new ArrayList<>();

  private final Random random = new Random(SEED);
  private final RandomTypes types = new RandomTypes(random);

  @BeforeAll
  @SuppressWarnings("unchecked") // Each codec gets only values of its type.
  static void compileTypes(@TempDir Path directory) throws IOException {
    for (Class<?> type : new RandomTypes(new Random(SEED)).compileTypes(40, directory)) {
      Codec<?> declared =
          type.isRecord()
              ? Codecs.ofRecord(type.asSubclass(Record.class), Map.of(Hash.class, HASH_CODEC))
              : Codecs.ofSealed(type);
      for (Codec<?> codec : List.of(declared, Codecs.ofFields(type))) {
        SUBJECTS.add(new Subject(type, (Codec<Object>) codec, CellCodec.of(codec)));
      }
    }
    assertThat(SUBJECTS)
        .filteredOn(subject -> subject.cells.isMostlyTyped())
        .hasSizeGreaterThan(SUBJECTS.size() / 2);
  }

  @Test
  void restoresEachValueAndItsUsualEncoding() {
    for (Subject subject : SUBJECTS) {
      for (int rowCount :
          new int[] {1, 7, 8, 33, 1 + random.nextInt(500), ColumnPacker.MAX_ROW_COUNT}) {
        List<Object> values = generateValues(subject, rowCount);
        var input = new Decoder(Bytes.wrap(packValues(subject, values)));
        CellLayout layout = CellLayout.parseDescriptor(subject.cells.layout().getDescriptor());
        try (CellBuffer buffer = CellBuffer.open()) {
          assertThat(ColumnUnpacker.unpackRows(layout, input, buffer.getCells()))
              .isEqualTo(rowCount);
          assertThat(input.getRemaining()).isZero();
          for (int row = 0; row < rowCount; row++) {
            assertThat(buffer.readRow(subject.cells, row)).isEqualTo(values.get(row));
            assertThat(encodeRow(layout, buffer.getCells(), row))
                .isEqualTo(subject.codec.toByteArray(values.get(row)));
          }
        }
      }
    }
  }

  @Test
  void rejectsEveryTruncation() {
    for (Subject subject : SUBJECTS) {
      byte[] packed = packValues(subject, generateValues(subject, 12));
      for (int length = 0; length < packed.length; length += 1 + length / 32) {
        var input = new Decoder(new Bytes(packed, 0, length));
        assertThatThrownBy(
                () -> ColumnUnpacker.unpackRows(subject.cells.layout(), input, new Encoder()))
            .isInstanceOf(DecodingException.class);
      }
    }
  }

  @Test
  void rejectsCorruptInputOrGivesBoundedRowsWithValidPointers() {
    for (Subject subject : SUBJECTS) {
      byte[] packed = packValues(subject, generateValues(subject, 1 + random.nextInt(40)));
      byte[] descriptor = subject.cells.layout().getDescriptor().toByteArray();
      for (int trial = 0; trial < 200; trial++) {
        var cells = new Encoder();
        CellLayout layout;
        int rowCount;
        try {
          layout =
              CellLayout.parseDescriptor(
                  trial % 8 == 0 ? corruptByte(descriptor) : Bytes.wrap(descriptor));
          rowCount = ColumnUnpacker.unpackRows(layout, new Decoder(corruptByte(packed)), cells);
        } catch (DecodingException _) {
          continue;
        }
        assertThat(cells.getSize()).isLessThan(32 * (packed.length + 1));
        for (int row = 0; row < rowCount; row++) {
          encodeRow(layout, cells, row);
        }
      }
    }
  }

  private List<Object> generateValues(Subject subject, int count) {
    return Stream.generate(types.createGenerator(subject.type)).limit(count).toList();
  }

  private Bytes corruptByte(byte[] original) {
    byte[] copy = original.clone();
    copy[random.nextInt(1 + random.nextInt(copy.length))] =
        (byte) random.nextInt(random.nextBoolean() ? 256 : 12);
    return Bytes.wrap(copy);
  }

  /** Leaves gaps between the rows, as the records for other shards do. */
  private byte[] packValues(Subject subject, List<Object> values) {
    var cells = new Encoder();
    int[] rowOffsets = new int[values.size()];
    int cellBytes = 0;
    for (int row = 0; row < rowOffsets.length; row++) {
      cells.extend(random.nextInt(20));
      rowOffsets[row] = cells.getSize();
      subject.cells.rows().encode(values.get(row), cells);
      cellBytes += cells.getSize() - rowOffsets[row];
    }
    var packed = new Encoder();
    byte[] array = Arrays.copyOf(cells.getArray(), cells.getSize() + Long.BYTES);
    ColumnPacker.packRows(
        subject.cells.layout(), array, rowOffsets, rowOffsets.length, cellBytes, packed);
    return packed.toByteArray();
  }

  private static byte[] encodeRow(CellLayout layout, Encoder cells, int row) {
    byte[] array = cells.toByteArray();
    var encoded = new Encoder();
    layout.encodeRow(array, row * layout.getRowBytes(), encoded);
    assertThat(layout.measureEncoding(array, row * layout.getRowBytes()))
        .isEqualTo(encoded.getSize());
    return encoded.toByteArray();
  }
}
