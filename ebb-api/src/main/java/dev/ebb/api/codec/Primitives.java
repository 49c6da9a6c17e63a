package dev.ebb.api.codec;

import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Locale;

/** The encodings of primitives. {@link #findHandles} looks the methods up by name and type. */
final class Primitives {
  private Primitives() {}

  static <T> Codec<T> createBoxCodec(Class<T> box) {
    return findHandles(MethodType.methodType(box).unwrap().returnType()).compile(box);
  }

  static CodecHandles findHandles(Class<?> primitive) {
    return findHandles(primitive, "");
  }

  private static CodecHandles findHandles(Class<?> primitive, String prefix) {
    String name = primitive.getName();
    String suffix = prefix + Character.toUpperCase(name.charAt(0)) + name.substring(1);
    boolean isVarint = List.of(char.class, short.class, int.class, long.class).contains(primitive);
    return new CodecHandles(
        new CodecShape.OfPrimitive(primitive),
        CodecHandles.findStatic(
            Primitives.class, "write" + suffix, void.class, primitive, Encoder.class),
        CodecHandles.findStatic(Primitives.class, "read" + suffix, primitive, Decoder.class),
        () -> Schema.Scalar.valueOf(name.toUpperCase(Locale.ROOT)),
        _ -> findHandles(primitive, isVarint ? "Fixed" : ""),
        () -> CodecHandles.createSkipper(primitive));
  }

  static void writeBoolean(boolean value, Encoder encoder) {
    encoder.writeByte(value ? 1 : 0);
  }

  static boolean readBoolean(Decoder decoder) {
    return checkRange(decoder.readByte(), 0, 1, "boolean") == 1;
  }

  static void writeByte(byte value, Encoder encoder) {
    encoder.writeByte(value);
  }

  static byte readByte(Decoder decoder) {
    return decoder.readByte();
  }

  static void writeChar(char value, Encoder encoder) {
    encoder.writeVarLong(value);
  }

  static char readChar(Decoder decoder) {
    return (char) checkRange(decoder.readVarLong(), 0, Character.MAX_VALUE, "char");
  }

  static void writeShort(short value, Encoder encoder) {
    encoder.writeSignedVarLong(value);
  }

  static short readShort(Decoder decoder) {
    return (short)
        checkRange(decoder.readSignedVarLong(), Short.MIN_VALUE, Short.MAX_VALUE, "short");
  }

  static void writeInt(int value, Encoder encoder) {
    encoder.writeSignedVarInt(value);
  }

  static int readInt(Decoder decoder) {
    return checkRange(decoder.readSignedVarInt(), Integer.MIN_VALUE, Integer.MAX_VALUE, "int");
  }

  static void writeLong(long value, Encoder encoder) {
    encoder.writeSignedVarLong(value);
  }

  static long readLong(Decoder decoder) {
    return decoder.readSignedVarLong();
  }

  static void writeFloat(float value, Encoder encoder) {
    encoder.writeInt(Float.floatToIntBits(value));
  }

  static float readFloat(Decoder decoder) {
    return Float.intBitsToFloat(decoder.readInt());
  }

  static void writeDouble(double value, Encoder encoder) {
    encoder.writeLong(Double.doubleToLongBits(value));
  }

  static double readDouble(Decoder decoder) {
    return Double.longBitsToDouble(decoder.readLong());
  }

  static void writeFixedChar(char value, Encoder encoder) {
    writeFixedShort((short) value, encoder);
  }

  static char readFixedChar(Decoder decoder) {
    return (char) readFixedShort(decoder);
  }

  static void writeFixedShort(short value, Encoder encoder) {
    encoder.writeByte(value);
    encoder.writeByte(value >> Byte.SIZE);
  }

  static short readFixedShort(Decoder decoder) {
    return (short) (Byte.toUnsignedInt(decoder.readByte()) | (decoder.readByte() << Byte.SIZE));
  }

  static void writeFixedInt(int value, Encoder encoder) {
    encoder.writeReservedInt(value);
  }

  static int readFixedInt(Decoder decoder) {
    return decoder.readInt();
  }

  static void writeFixedLong(long value, Encoder encoder) {
    encoder.writeReservedLong(value);
  }

  static long readFixedLong(Decoder decoder) {
    return decoder.readLong();
  }

  /** Writes the ordinal of an enum constant, or the index of a subtype. */
  static void writeTag(int tag, Encoder encoder) {
    encoder.writeVarLong(tag);
  }

  static int readTag(int tagCount, String description, Decoder decoder) {
    return checkRange(decoder.readVarLong(), 0, tagCount - 1, description);
  }

  static int checkRange(long value, int minimum, int maximum, String description) {
    if (value < minimum || value > maximum) {
      throw new DecodingException(
          description + " is " + value + ", outside the range " + minimum + " to " + maximum);
    }
    return (int) value;
  }
}
