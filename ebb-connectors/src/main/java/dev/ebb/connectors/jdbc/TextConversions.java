package dev.ebb.connectors.jdbc;

import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.json.EpochNumbers;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.json.JsonMapper;

/**
 * Rewrites the values of one column's JSON that have another form than PostgreSQL reads: bytes as
 * Base64, a time with its zone's name, and a time as a number.
 *
 * @param typesByPath bytea, a type of time or an array of either, by the attributes of composite
 *     types that lead to it
 */
record TextConversions(Map<List<String>, String> typesByPath) {
  private static final JsonMapper MAPPER = JsonMapper.shared();
  private static final String HEX_PREFIX = "\\x";
  private static final Pattern LONG_NUMBER = Pattern.compile("-?\\d{9,}(\\.\\d+)?");
  private static final Pattern BASIC_DATE = Pattern.compile("(19|20)\\d{6}");
  private static final Pattern ZONE_NAME = Pattern.compile("(Z|[+-][\\d:]+)\\[[^\\[\\]]+]$");

  /** Leaves all else in {@code json} as it was written. */
  String convertValue(String json, String columnName) throws RejectedRecordException {
    if (typesByPath.isEmpty()) {
      return json;
    }
    var converted = new StringBuilder();
    int copiedLength = 0;
    try (JsonParser parser = MAPPER.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        String type =
            token == JsonToken.VALUE_STRING || token.isNumeric()
                ? typesByPath.get(getPath(parser))
                : null;
        // A string in place of a whole array is a literal in PostgreSQL's own form.
        if (type != null
            && !(token.isNumeric() && type.startsWith("bytea"))
            && (!type.endsWith("[]") || parser.streamReadContext().inArray())) {
          converted.append(json, copiedLength, (int) parser.currentTokenLocation().getCharOffset());
          String text = parser.getString();
          converted.append(
              MAPPER.writeValueAsString(
                  type.startsWith("bytea")
                      ? convertBytes(text, columnName)
                      : convertTime(text, token.isNumeric(), type, columnName)));
          copiedLength =
              (int)
                  (token.isNumeric()
                      ? parser.currentTokenLocation().getCharOffset() + text.length()
                      : parser.currentLocation().getCharOffset());
        }
      }
    }
    return converted.append(json, copiedLength, json.length()).toString();
  }

  private static List<String> getPath(JsonParser parser) {
    var path = new ArrayList<String>();
    for (TokenStreamContext context = parser.streamReadContext();
        context != null;
        context = context.getParent()) {
      if (context.inObject()) {
        path.addFirst(context.currentName());
      }
    }
    return path;
  }

  /** PostgreSQL would take some numbers for a year, a month and a day, such as 1701010101. */
  private static String convertTime(String text, boolean isNumber, String type, String columnName)
      throws RejectedRecordException {
    if (!isNumber && !LONG_NUMBER.matcher(text).matches()) {
      return ZONE_NAME.matcher(text).replaceFirst("$1");
    }
    try {
      var number = new BigDecimal(text);
      if (type.startsWith("date")) {
        return EpochNumbers.inferDate(number).toString();
      }
      return BASIC_DATE.matcher(text).matches()
          ? text
          : EpochNumbers.inferInstant(number).toString();
    } catch (DateTimeException | NumberFormatException e) {
      throw new RejectedRecordException(
          "the number for the column '%s' is no time: %s".formatted(columnName, e.getMessage()));
    }
  }

  private static String convertBytes(String text, String columnName)
      throws RejectedRecordException {
    try {
      return text.startsWith(HEX_PREFIX)
          ? text
          : HEX_PREFIX + HexFormat.of().formatHex(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      throw new RejectedRecordException(
          "the bytes for the column '%s' are neither Base64 nor hexadecimal after %s"
              .formatted(columnName, HEX_PREFIX));
    }
  }
}
