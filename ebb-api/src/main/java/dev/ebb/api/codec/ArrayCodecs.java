package dev.ebb.api.codec;

/** Codecs of strings and primitive arrays: a length, then the elements. */
final class ArrayCodecs {
  private ArrayCodecs() {}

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
