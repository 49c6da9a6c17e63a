package dev.ebb.api.codec;

import java.lang.reflect.Array;

/** Codecs of strings and primitive arrays: a length, then the elements. */
final class ArrayCodecs {
  private ArrayCodecs() {}

  static Codec<Object> createCodec(Class<?> arrayType, Codec<Object> elementCodec) {
    return FunctionCodec.eraseType(
        arrayType == int[].class
            ? new IntArrayCodec()
            : arrayType == long[].class
                ? new LongArrayCodec()
                : new ReflectiveCodec(arrayType.getComponentType(), elementCodec));
  }

  /** {@code elementCodec} must write at least one byte. */
  record ReflectiveCodec(Class<?> componentType, Codec<Object> elementCodec)
      implements Codec<Object> {
    @Override
    public void encode(Object array, Encoder encoder) {
      int length = Array.getLength(array);
      encoder.writeVarLong(length);
      for (int index = 0; index < length; index++) {
        elementCodec.encode(Array.get(array, index), encoder);
      }
    }

    @Override
    public Object decode(Decoder decoder) {
      int length = decoder.reserveElements(decoder.readLength());
      Object array = Array.newInstance(componentType, length);
      for (int index = 0; index < length; index++) {
        Array.set(array, index, elementCodec.decode(decoder));
      }
      return array;
    }
  }

  record BytesCodec() implements Codec<Bytes> {
    @Override
    public Schema getSchema() {
      return Schema.Scalar.BYTES;
    }

    @Override
    public void encode(Bytes value, Encoder encoder) {
      encoder.writeBytes(value);
    }

    @Override
    public Bytes decode(Decoder decoder) {
      return decoder.readBytes();
    }
  }

  record ByteArrayCodec() implements Codec<byte[]> {
    @Override
    public Schema getSchema() {
      return Schema.Scalar.BYTES;
    }

    @Override
    public void encode(byte[] value, Encoder encoder) {
      encoder.writeBytes(Bytes.wrap(value));
    }

    @Override
    public byte[] decode(Decoder decoder) {
      return decoder.readBytes().toByteArray();
    }
  }

  record IntArrayCodec() implements Codec<int[]> {
    @Override
    public Schema getSchema() {
      return new Schema.ListOf(Schema.Scalar.INT);
    }

    @Override
    public void encode(int[] values, Encoder encoder) {
      encoder.writeVarLong(values.length);
      for (int value : values) {
        Primitives.writeInt(value, encoder);
      }
    }

    @Override
    public int[] decode(Decoder decoder) {
      var values = new int[decoder.reserveElements(decoder.readLength())];
      for (int index = 0; index < values.length; index++) {
        values[index] = Primitives.readInt(decoder);
      }
      return values;
    }
  }

  record LongArrayCodec() implements Codec<long[]> {
    @Override
    public Schema getSchema() {
      return new Schema.ListOf(Schema.Scalar.LONG);
    }

    @Override
    public void encode(long[] values, Encoder encoder) {
      encoder.writeVarLong(values.length);
      for (long value : values) {
        Primitives.writeLong(value, encoder);
      }
    }

    @Override
    public long[] decode(Decoder decoder) {
      var values = new long[decoder.reserveElements(decoder.readLength())];
      for (int index = 0; index < values.length; index++) {
        values[index] = Primitives.readLong(decoder);
      }
      return values;
    }
  }
}
