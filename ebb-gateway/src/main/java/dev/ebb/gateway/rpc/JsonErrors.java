package dev.ebb.gateway.rpc;

import dev.ebb.api.codec.Bytes;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;

/** Says why a line is not JSON, in terms of the user's file and not of the parser. */
final class JsonErrors {
  static final String ARRAY_ADVICE = "give each record a line of its own with: jq -c '.[]'";

  private static final Pattern NON_FINITE_NUMBER = Pattern.compile("^Non-standard token '([^']*)'");
  private static final Pattern PARSER_DETAILS =
      Pattern.compile(" \\([^(]* at \\[Source: .*|: enable `.*| \\([^(]*Feature.*");

  private JsonErrors() {}

  static String describeCause(Bytes line, JacksonException failure) {
    if (!isUtf8Text(line)) {
      return "the encoding is not UTF-8; save the file as UTF-8";
    }
    String message = failure.getOriginalMessage();
    if (message.startsWith("Unexpected end-of-input")) {
      return isArray(line)
          ? "an array continues past the line's end; " + ARRAY_ADVICE
          : "the value is incomplete; if it continues on the next line, convert the file with: jq"
              + " -c .";
    }
    Matcher number = NON_FINITE_NUMBER.matcher(message);
    return number.find()
        ? number.group(1) + " is not a JSON number; write null or a string instead"
        : PARSER_DETAILS.matcher(message).replaceFirst("");
  }

  static boolean isArray(Bytes line) {
    return line.array()[line.offset()] == '[';
  }

  /** UTF-16 without a byte-order mark is often valid UTF-8, but has zero bytes. */
  private static boolean isUtf8Text(Bytes line) {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(line.toByteBuffer())
          .chars()
          .noneMatch(character -> character == 0);
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
