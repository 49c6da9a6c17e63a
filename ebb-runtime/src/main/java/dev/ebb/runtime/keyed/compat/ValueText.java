package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema;
import java.util.HexFormat;

/** Shows stored values to the operator who must choose between them. */
final class ValueText {
  private static final int MAX_SHOWN_BYTES = 200;

  private ValueText() {}

  /** Like {@link #describe}, for a state's value, which starts with the version that wrote it. */
  static String describeTagged(Schema schema, Bytes stored) {
    var decoder = new Decoder(stored);
    if (decoder.readByte() == 0) {
      decoder.readVarLong();
    }
    return describe(schema, decoder.readRaw(decoder.getRemaining()));
  }

  /** Returns a number in decimal, text or JSON as it is, and anything else in hexadecimal. */
  static String describe(Schema schema, Bytes value) {
    var decoder = new Decoder(value);
    try {
      if (schema.equals(Schema.Scalar.INT) || schema.equals(Schema.Scalar.LONG)) {
        return Codecs.LONG.decode(decoder).toString();
      }
      String text = truncate(decoder.readBytes()).decodeUtf8();
      if (decoder.getRemaining() == 0 && text.chars().noneMatch(Character::isISOControl)) {
        return "'" + text + "'";
      }
    } catch (DecodingException _) {
      // It does not start with its length.
    }
    return "0x" + HexFormat.of().formatHex(truncate(value).toByteArray());
  }

  private static Bytes truncate(Bytes value) {
    return new Bytes(value.array(), value.offset(), Math.min(value.length(), MAX_SHOWN_BYTES));
  }
}
