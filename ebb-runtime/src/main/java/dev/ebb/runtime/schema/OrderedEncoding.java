package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.UnsupportedTypeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a codec's bytes and <em>ordered</em> ones, whose unsigned lexicographic order is
 * that of the values. Nested records are flattened, so that most keys take one loop over scalars.
 */
public final class OrderedEncoding {
  /** A scalar, or else a tag that selects one of {@code variants}. */
  private record Part(@Nullable Scalar scalar, List<OrderedEncoding> variants) {}

  private static final int SIGN_BIT = 0x80;

  /** These types are encoded as that many signed numbers, the most significant one first. */
  private static final Map<String, Integer> PART_COUNTS_BY_TYPE =
      Map.of(
          Instant.class.getName(), 2,
          Duration.class.getName(), 2,
          LocalDateTime.class.getName(), 2,
          LocalDate.class.getName(), 1,
          LocalTime.class.getName(), 1);

  private final Part[] parts;

  private OrderedEncoding(Stream<Part> parts) {
    this.parts = parts.toArray(Part[]::new);
  }

  /**
   * Returns the encoding of the values of {@code schema}.
   *
   * @throws UnsupportedTypeException if they have no order
   */
  public static OrderedEncoding of(Schema schema) {
    return new OrderedEncoding(streamParts(schema));
  }

  /** Reads a codec's bytes, and writes ordered ones. */
  public void encode(Decoder in, Encoder out) {
    for (Part part : parts) {
      if (part.scalar == Scalar.LONG || part.scalar == Scalar.INT) {
        writeNumber(in.readSignedVarLong(), out);
      } else if (part.scalar != null) {
        encodeScalar(part.scalar, in, out);
      } else {
        int tag = (int) in.readVarLong();
        writeNumber(tag, out);
        part.variants.get(tag).encode(in, out);
      }
    }
  }

  /** The inverse of {@link #encode}. */
  public void decode(Decoder in, Encoder out) {
    for (Part part : parts) {
      if (part.scalar == Scalar.LONG || part.scalar == Scalar.INT) {
        out.writeSignedVarLong(readNumber(in));
      } else if (part.scalar != null) {
        decodeScalar(part.scalar, in, out);
      } else {
        int tag = (int) readNumber(in);
        out.writeVarLong(tag);
        part.variants.get(tag).decode(in, out);
      }
    }
  }

  private static Stream<Part> streamParts(Schema schema) {
    return switch (schema) {
      case Scalar scalar -> Stream.of(new Part(scalar, List.of()));
      case Schema.Annotated _, Schema.RecordOf _ ->
          schema.listChildren().stream().flatMap(OrderedEncoding::streamParts);
      case Schema.UnionOf _ ->
          Stream.of(
              new Part(null, schema.listChildren().stream().map(OrderedEncoding::of).toList()));
      case Schema.NullableOf(Schema value) ->
          Stream.of(new Part(null, List.of(new OrderedEncoding(Stream.of()), of(value))));
      case Schema.BuiltIn(String typeName) when PART_COUNTS_BY_TYPE.containsKey(typeName) ->
          Collections.nCopies(PART_COUNTS_BY_TYPE.get(typeName), new Part(Scalar.LONG, List.of()))
              .stream();
      default ->
          throw new UnsupportedTypeException(
              "a sorted map's key",
              schema + " has no order",
              "use primitives, strings, bytes, enums, instants, local dates and times, durations,"
                  + " or a Codecs.ofRecord of these");
    };
  }

  private static void encodeScalar(Scalar scalar, Decoder in, Encoder out) {
    switch (scalar) {
      case BOOLEAN, BYTE -> out.writeByte(in.readByte() ^ SIGN_BIT);
      case CHAR -> writeNumber(in.readVarLong(), out);
      case SHORT, INT, LONG -> writeNumber(in.readSignedVarLong(), out);
      case FIXED_LONG -> writeNumber(in.readLong(), out);
      case FLOAT -> writeNumber(flipNegative(in.readInt(), Integer.MAX_VALUE), out);
      case DOUBLE -> writeNumber(flipNegative(in.readLong(), Long.MAX_VALUE), out);
      case STRING, BYTES -> escapeBytes(in, out);
    }
  }

  private static void decodeScalar(Scalar scalar, Decoder in, Encoder out) {
    switch (scalar) {
      case BOOLEAN, BYTE -> out.writeByte(in.readByte() ^ SIGN_BIT);
      case CHAR -> out.writeVarLong(readNumber(in));
      case SHORT, INT, LONG -> out.writeSignedVarLong(readNumber(in));
      case FIXED_LONG -> out.writeLong(readNumber(in));
      case FLOAT -> out.writeInt((int) flipNegative(readNumber(in), Integer.MAX_VALUE));
      case DOUBLE -> out.writeLong(flipNegative(readNumber(in), Long.MAX_VALUE));
      case STRING, BYTES -> unescapeBytes(in, out);
    }
  }

  /** The bits of a negative floating-point number rise as its value falls. */
  private static long flipNegative(long bits, long magnitudeMask) {
    return bits < 0 ? bits ^ magnitudeMask : bits;
  }

  /** Writes a byte for the sign and the length, then the significant bytes, the highest first. */
  private static void writeNumber(long number, Encoder out) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(number < 0 ? ~number : number) / Byte.SIZE;
    out.writeByte((number < 0 ? ~length : length) ^ SIGN_BIT);
    int end = out.getSize() + length;
    out.writeLong(Long.reverseBytes(number << (Long.SIZE - length * Byte.SIZE)));
    out.truncate(end);
  }

  private static long readNumber(Decoder in) {
    int prefix = (byte) (in.readByte() ^ SIGN_BIT);
    long number = prefix < 0 ? -1 : 0;
    for (int length = prefix < 0 ? ~prefix : prefix; length > 0; length--) {
      number = (number << Byte.SIZE) | Byte.toUnsignedInt(in.readByte());
    }
    return number;
  }

  /** Ends the bytes with 0, and writes each 0 or 1 among them as 1 and itself. */
  private static void escapeBytes(Decoder in, Encoder out) {
    for (int length = in.readLength(); length > 0; length--) {
      byte value = in.readByte();
      if (value == 0 || value == 1) {
        out.writeByte(1);
      }
      out.writeByte(value);
    }
    out.writeByte(0);
  }

  private static void unescapeBytes(Decoder in, Encoder out) {
    var content = new Encoder();
    for (byte value = in.readByte(); value != 0; value = in.readByte()) {
      content.writeByte(value == 1 ? in.readByte() : value);
    }
    out.writeBytes(content.asBytes());
  }
}
