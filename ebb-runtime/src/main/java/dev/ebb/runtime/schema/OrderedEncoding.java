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
import java.util.function.BiConsumer;

/**
 * Converts between a codec's bytes and <em>ordered</em> ones, whose unsigned lexicographic order is
 * that of the values.
 *
 * @param encoder reads a codec's bytes, and writes ordered ones
 * @param decoder does the inverse
 */
public record OrderedEncoding(
    BiConsumer<Decoder, Encoder> encoder, BiConsumer<Decoder, Encoder> decoder) {
  private static final int SIGN_BIT = 0x80;

  /** These types are encoded as that many signed numbers, the most significant one first. */
  private static final Map<String, Integer> PART_COUNTS_BY_TYPE =
      Map.of(
          Instant.class.getName(), 2,
          Duration.class.getName(), 2,
          LocalDateTime.class.getName(), 2,
          LocalDate.class.getName(), 1,
          LocalTime.class.getName(), 1);

  /**
   * Returns the encoding of the values of {@code schema}.
   *
   * @throws UnsupportedTypeException if they have no order
   */
  public static OrderedEncoding of(Schema schema) {
    return switch (schema) {
      case Scalar scalar -> ofScalar(scalar);
      case Schema.Annotated annotated -> of(annotated.value());
      case Schema.RecordOf _ -> ofSequence(listChildren(schema));
      case Schema.UnionOf _ -> ofVariants(listChildren(schema));
      case Schema.NullableOf(Schema value) -> ofVariants(List.of(ofSequence(List.of()), of(value)));
      case Schema.BuiltIn(String typeName) when PART_COUNTS_BY_TYPE.containsKey(typeName) ->
          ofSequence(Collections.nCopies(PART_COUNTS_BY_TYPE.get(typeName), of(Scalar.LONG)));
      default ->
          throw new UnsupportedTypeException(
              "a sorted map's key",
              schema + " has no order",
              "use primitives, strings, bytes, enums, instants, local dates and times, durations,"
                  + " or a Codecs.ofRecord of these");
    };
  }

  private static List<OrderedEncoding> listChildren(Schema schema) {
    return schema.listChildren().stream().map(OrderedEncoding::of).toList();
  }

  private static OrderedEncoding ofScalar(Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN, BYTE ->
          new OrderedEncoding(
              (in, out) -> out.writeByte(in.readByte() ^ SIGN_BIT),
              (in, out) -> out.writeByte(in.readByte() ^ SIGN_BIT));
      case CHAR ->
          new OrderedEncoding(
              (in, out) -> writeNumber(in.readVarLong(), out),
              (in, out) -> out.writeVarLong(readNumber(in)));
      case SHORT, INT, LONG ->
          new OrderedEncoding(
              (in, out) -> writeNumber(in.readSignedVarLong(), out),
              (in, out) -> out.writeSignedVarLong(readNumber(in)));
      case FIXED_LONG ->
          new OrderedEncoding(
              (in, out) -> writeNumber(in.readLong(), out),
              (in, out) -> out.writeLong(readNumber(in)));
      case FLOAT ->
          new OrderedEncoding(
              (in, out) -> writeNumber(flipNegative(in.readInt(), Integer.MAX_VALUE), out),
              (in, out) -> out.writeInt((int) flipNegative(readNumber(in), Integer.MAX_VALUE)));
      case DOUBLE ->
          new OrderedEncoding(
              (in, out) -> writeNumber(flipNegative(in.readLong(), Long.MAX_VALUE), out),
              (in, out) -> out.writeLong(flipNegative(readNumber(in), Long.MAX_VALUE)));
      case STRING, BYTES ->
          new OrderedEncoding(OrderedEncoding::escapeBytes, OrderedEncoding::unescapeBytes);
    };
  }

  private static OrderedEncoding ofSequence(List<OrderedEncoding> parts) {
    OrderedEncoding[] array = parts.toArray(OrderedEncoding[]::new);
    return new OrderedEncoding(
        (in, out) -> {
          for (OrderedEncoding part : array) {
            part.encoder.accept(in, out);
          }
        },
        (in, out) -> {
          for (OrderedEncoding part : array) {
            part.decoder.accept(in, out);
          }
        });
  }

  private static OrderedEncoding ofVariants(List<OrderedEncoding> variants) {
    return new OrderedEncoding(
        (in, out) -> {
          int tag = (int) in.readVarLong();
          writeNumber(tag, out);
          variants.get(tag).encoder.accept(in, out);
        },
        (in, out) -> {
          int tag = (int) readNumber(in);
          out.writeVarLong(tag);
          variants.get(tag).decoder.accept(in, out);
        });
  }

  /** The bits of a negative floating-point number rise as its value falls. */
  private static long flipNegative(long bits, long magnitudeMask) {
    return bits < 0 ? bits ^ magnitudeMask : bits;
  }

  /** Writes a byte for the sign and the length, then the significant bytes, the highest first. */
  private static void writeNumber(long number, Encoder out) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(number < 0 ? ~number : number) / Byte.SIZE;
    int offset = out.extend(1 + length);
    byte[] array = out.getArray();
    array[offset] = (byte) ((number < 0 ? ~length : length) ^ SIGN_BIT);
    for (int index = 0; index < length; index++) {
      array[offset + length - index] = (byte) (number >> (index * Byte.SIZE));
    }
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
