package dev.ebb.gateway.rpc;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/** Splits UTF-8 text into records of one JSON value each. */
public final class JsonLines {
  public static final int MAX_LINE_BYTES = 1 << 20;
  public static final int MAX_RECORD_COUNT = 250_000;

  private static final int MAX_KEY_BYTES = 1024;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CHARSET_DETECTION).build();

  private final @Nullable String keyField;
  private final long timestampMs;

  /** Creates a parser that takes each record's key from its top-level {@code keyField}, if any. */
  public JsonLines(@Nullable String keyField, long timestampMs) {
    this.keyField = keyField;
    this.timestampMs = timestampMs;
  }

  /**
   * Passes each line that is not blank to {@code consumer}, without a byte-order mark or
   * surrounding white space, and returns their number.
   *
   * @throws RpcException that names the first invalid line, counted from {@code firstLineNumber}
   */
  public int parseLines(byte[] text, long firstLineNumber, Consumer<Message> consumer) {
    int recordCount = 0;
    long lineNumber = firstLineNumber;
    for (int start = 0; start < text.length; lineNumber++) {
      int end = start;
      while (end < text.length && text[end] != '\n') {
        end++;
      }
      Bytes line = trimLine(text, start, end);
      start = end + 1;
      if (line.length() == 0) {
        continue;
      }
      if (++recordCount > MAX_RECORD_COUNT) {
        throw createLineError(
            lineNumber, "a request may have at most " + MAX_RECORD_COUNT + " records");
      }
      parseRecord(line, lineNumber, consumer);
    }
    return recordCount;
  }

  /** Like {@link #parseLines}, for one value that may span several lines. */
  public int parseValue(byte[] text, Consumer<Message> consumer) {
    Bytes value = trimLine(text, 0, text.length);
    if (value.length() == 0) {
      throw createLineError(1, "the body has no JSON value");
    }
    parseRecord(value, 1, consumer);
    return 1;
  }

  private void parseRecord(Bytes line, long lineNumber, Consumer<Message> consumer) {
    try {
      consumer.accept(new Message(parseKey(line), line, List.of(), timestampMs));
    } catch (JacksonException e) {
      throw createLineError(lineNumber, "invalid JSON: " + JsonErrors.describeCause(line, e));
    } catch (IllegalArgumentException e) {
      throw createLineError(lineNumber, String.valueOf(e.getMessage()));
    }
  }

  /** Checks the whole line, and returns its key. */
  private @Nullable Bytes parseKey(Bytes line) {
    if (line.length() > MAX_LINE_BYTES) {
      throw new IllegalArgumentException(
          "the line has more than "
              + MAX_LINE_BYTES
              + " bytes"
              + (JsonErrors.isArray(line) ? "; " + JsonErrors.ARRAY_ADVICE : ""));
    }
    Bytes key = null;
    try (JsonParser parser =
        FACTORY.createParser(
            ObjectReadContext.empty(), line.array(), line.offset(), line.length())) {
      if (parser.nextToken() == JsonToken.START_OBJECT && keyField != null) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          key = name.equals(keyField) ? readKey(parser) : key;
          parser.skipChildren();
        }
      } else if (parser.currentToken() == JsonToken.START_ARRAY && keyField != null) {
        parser.skipChildren();
        throw new IllegalArgumentException(
            "the key field '"
                + keyField
                + "' is missing, as the line is an array; "
                + JsonErrors.ARRAY_ADVICE);
      } else {
        parser.skipChildren();
      }
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("the line has more than one JSON value");
      }
    }
    if (keyField != null && key == null) {
      throw new IllegalArgumentException("the key field '" + keyField + "' is missing");
    }
    return key;
  }

  private Bytes readKey(JsonParser parser) {
    if (parser.currentToken() != JsonToken.VALUE_STRING && !parser.currentToken().isNumeric()) {
      throw new IllegalArgumentException(
          "the key field '" + keyField + "' is neither a string nor a number");
    }
    Bytes key = Bytes.encodeUtf8(parser.getString());
    if (key.length() > MAX_KEY_BYTES) {
      throw new IllegalArgumentException("the key has more than " + MAX_KEY_BYTES + " bytes");
    }
    return key;
  }

  /** Any line may have a byte-order mark, since users concatenate files. */
  private static Bytes trimLine(byte[] text, int lineStart, int lineEnd) {
    int start = lineStart;
    int end = lineEnd;
    if (Arrays.equals(
        text,
        start,
        Math.min(end, start + BYTE_ORDER_MARK.length),
        BYTE_ORDER_MARK,
        0,
        BYTE_ORDER_MARK.length)) {
      start += BYTE_ORDER_MARK.length;
    }
    while (start < end && isWhiteSpace(text[start])) {
      start++;
    }
    while (start < end && isWhiteSpace(text[end - 1])) {
      end--;
    }
    return new Bytes(text, start, end - start);
  }

  private static boolean isWhiteSpace(byte character) {
    return character == ' ' || character == '\t' || character == '\r' || character == '\n';
  }

  private static RpcException createLineError(long lineNumber, String cause) {
    return new RpcException(RpcException.Kind.INVALID, "line " + lineNumber + ": " + cause);
  }
}
