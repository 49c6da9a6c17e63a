package dev.ebb.api.codec;

import java.util.BitSet;

/** The start of a {@link Schema.ObjectOf}, for a format whose codec shares no objects. */
public final class ObjectHeaders {
  private ObjectHeaders() {}

  /** An enclosing codec's references count this object too. */
  public static void writeHeader(Encoder encoder) {
    if (encoder.objects != null) {
      encoder.objects.addEntry(null, ObjectHeaders.class);
    }
    Primitives.writeInt(Schema.ObjectOf.DECLARED_KIND, encoder);
  }

  /** Returns the indexes of the fields that the version that wrote the object has lacked. */
  public static BitSet readHeader(Decoder decoder) {
    if (decoder.objects != null) {
      decoder.objects.reserveIndex();
    }
    return readAddedFields(Primitives.readInt(decoder), decoder);
  }

  static BitSet readAddedFields(int kind, Decoder decoder) {
    return kind == Schema.ObjectOf.CONVERTED_KIND
        ? BitSet.valueOf(decoder.readBytes().toByteArray())
        : new BitSet(0);
  }
}
