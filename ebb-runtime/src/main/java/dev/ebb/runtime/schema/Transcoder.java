package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.ArrayList;
import java.util.List;

/** Reads one encoded value, and appends it in another schema. It creates no object of the value. */
@FunctionalInterface
interface Transcoder {
  void transcode(Decoder input, Encoder output);

  static Transcoder ofScalar(Schema.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN, BYTE -> (input, output) -> output.writeByte(input.readByte());
      case CHAR, SHORT, INT, LONG -> (input, output) -> output.writeVarLong(input.readVarLong());
      case FLOAT -> (input, output) -> output.writeInt(input.readInt());
      case FIXED_LONG, DOUBLE -> (input, output) -> output.writeLong(input.readLong());
      case STRING, BYTES -> (input, output) -> output.writeBytes(input.readBytes());
    };
  }

  static Transcoder ofNullable(Transcoder value) {
    return (input, output) -> {
      byte presenceFlag = input.readByte();
      output.writeByte(presenceFlag);
      if (presenceFlag != 0) {
        value.transcode(input, output);
      }
    };
  }

  /** An element with an empty encoding has a padding byte, on either side. */
  static Transcoder ofList(Transcoder element) {
    return ofRepetition(
        (input, output) -> {
          int previousRemaining = input.getRemaining();
          int previousSize = output.getSize();
          element.transcode(input, output);
          if (input.getRemaining() == previousRemaining) {
            input.readByte();
          }
          if (output.getSize() == previousSize) {
            output.writeByte(0);
          }
        });
  }

  static Transcoder ofMap(Transcoder key, Transcoder value) {
    return ofRepetition(
        (input, output) -> {
          key.transcode(input, output);
          value.transcode(input, output);
        });
  }

  /**
   * Reads {@code fields} in order, and writes each at its index in {@code outputIndexes}, or drops
   * it if that is negative.
   *
   * @param defaults for each field of the output, its encoding unless the input has the field
   */
  static Transcoder ofRecord(List<Transcoder> fields, int[] outputIndexes, List<Bytes> defaults) {
    return (input, output) -> {
      var values = new ArrayList<>(defaults);
      for (int index = 0; index < outputIndexes.length; index++) {
        var value = new Encoder();
        fields.get(index).transcode(input, value);
        if (outputIndexes[index] >= 0) {
          values.set(outputIndexes[index], value.asBytes());
        }
      }
      values.forEach(value -> output.writeRaw(value.array(), value.offset(), value.length()));
    };
  }

  static Transcoder ofUnion(List<Transcoder> variants, int[] outputTags) {
    return (input, output) -> {
      int tag = Math.toIntExact(input.readVarLong());
      output.writeVarLong(outputTags[tag]);
      variants.get(tag).transcode(input, output);
    };
  }

  static Transcoder ofFailure(String reason) {
    return (_, _) -> {
      throw new DecodingException("cannot read a value of an earlier version: " + reason);
    };
  }

  private static Transcoder ofRepetition(Transcoder element) {
    return (input, output) -> {
      long elementCount = input.readVarLong();
      output.writeVarLong(elementCount);
      for (long index = 0; index < elementCount; index++) {
        element.transcode(input, output);
      }
    };
  }
}
