package dev.ebb.api.codec;

import dev.ebb.api.compat.FirstRelease;
import java.nio.charset.StandardCharsets;

/**
 * A length, then the text in WTF-8. That is UTF-8, except that an unpaired surrogate is kept, as
 * the three bytes of its code point.
 */
record StringCodec() implements Codec<String> {
  private static final int SURROGATE_LENGTH = 3;
  private static final byte SURROGATE_FIRST_BYTE = (byte) 0xED;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  @Override
  public Schema getSchema() {
    return Schema.Scalar.STRING;
  }

  @Override
  public void encode(String text, Encoder encoder) {
    int startSize = encoder.getSize();
    encoder.writeVarLong(text.length());
    if (encoder.tryWriteAscii(text)) {
      return;
    }
    encoder.truncate(startSize);
    boolean isUtf8 = findUnpairedSurrogate(text, 0) < 0 || FirstRelease.isEmulated();
    encoder.writeBytes(isUtf8 ? Bytes.encodeUtf8(text) : encodeWithSurrogates(text));
  }

  @Override
  public String decode(Decoder decoder) {
    Bytes bytes = decoder.readView(decoder.readLength());
    String text = bytes.decodeUtf8();
    return text.indexOf(REPLACEMENT_CHARACTER) < 0 ? text : decodeWithSurrogates(bytes);
  }

  static int findUnpairedSurrogate(String text, int startIndex) {
    for (int index = startIndex; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index))
          && Character.isBmpCodePoint(text.codePointBefore(index + 1))) {
        return index;
      }
    }
    return -1;
  }

  private static Bytes encodeWithSurrogates(String text) {
    var output = new Encoder();
    for (int start = 0; ; ) {
      int end = findUnpairedSurrogate(text, start);
      byte[] utf8 =
          text.substring(start, end < 0 ? text.length() : end).getBytes(StandardCharsets.UTF_8);
      output.writeRaw(utf8, 0, utf8.length);
      if (end < 0) {
        return output.asBytes();
      }
      output.writeByte(SURROGATE_FIRST_BYTE);
      output.writeByte(0x80 | ((text.charAt(end) >> 6) & 0x3F));
      output.writeByte(0x80 | (text.charAt(end) & 0x3F));
      start = end + 1;
    }
  }

  private static String decodeWithSurrogates(Bytes bytes) {
    byte[] array = bytes.toByteArray();
    var text = new StringBuilder();
    int start = 0;
    for (int index = 0; index + SURROGATE_LENGTH <= array.length; index++) {
      if (array[index] == SURROGATE_FIRST_BYTE
          && (array[index + 1] & 0xE0) == 0xA0
          && (array[index + 2] & 0xC0) == 0x80) {
        text.append(new Bytes(array, start, index - start).decodeUtf8());
        text.append((char) (0xD000 | ((array[index + 1] & 0x3F) << 6) | (array[index + 2] & 0x3F)));
        start = index + SURROGATE_LENGTH;
      }
    }
    return text.append(new Bytes(array, start, array.length - start).decodeUtf8()).toString();
  }
}
