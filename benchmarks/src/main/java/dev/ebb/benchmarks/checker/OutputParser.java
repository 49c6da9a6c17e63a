package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.reference.Rollup;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Parses output values strictly. A missing, repeated or surplus field, or one of the wrong type,
 * causes an {@link IllegalArgumentException} or a {@link JacksonException}.
 */
final class OutputParser {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{16}");
  private static final Map<String, Alert.Type> ALERT_TYPES =
      Arrays.stream(Alert.Type.values())
          .collect(Collectors.toMap(type -> type.name().toLowerCase(Locale.ROOT), type -> type));

  private final JsonNode object;
  private int readFieldCount;

  private OutputParser(String json) {
    object = MAPPER.readTree(json);
  }

  static NumberedAlert parseAlert(String json) {
    var parser = new OutputParser(json);
    Alert.Type type = ALERT_TYPES.get(parser.readString("type"));
    if (type == null) {
      throw new IllegalArgumentException("unknown alert type");
    }
    boolean hasFence = type == Alert.Type.FENCE_ENTER || type == Alert.Type.FENCE_EXIT;
    boolean hasLevel = type == Alert.Type.LOW_SCORE;
    var alert =
        new Alert(
            type,
            parser.readInt("depot"),
            parser.readInt("truck"),
            parser.readInt("driver"),
            parser.readLong("seq"),
            parser.readLong("ts"),
            parser.readHash("digest"),
            hasFence ? parser.readInt("fence") : 0,
            hasLevel ? parser.readInt("day") : 0,
            hasLevel ? parser.readInt("level") : 0);
    long number = parser.readLong("number");
    parser.requireNoOtherFields();
    return new NumberedAlert(number, alert);
  }

  static Rollup parseRollup(String json) {
    var parser = new OutputParser(json);
    var rollup =
        new Rollup(
            new Rollup.Key(parser.readInt("region"), parser.readLong("minute")),
            parser.readLong("positions"),
            parser.readLong("meters"),
            parser.readLong("off_meters"),
            parser.readLong("unrouted"),
            parser.readLong("points"),
            parser.readLong("alerts"),
            parser.readHash("checksum"));
    parser.requireNoOtherFields();
    return rollup;
  }

  private int readInt(String name) {
    return readField(name).intValue();
  }

  private long readLong(String name) {
    return readField(name).longValue();
  }

  private String readString(String name) {
    return readField(name).stringValue();
  }

  private long readHash(String name) {
    String text = readString(name);
    if (!HASH.matcher(text).matches()) {
      throw new IllegalArgumentException("'" + name + "' is not 16 lower-case hex digits");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private JsonNode readField(String name) {
    if (!object.hasNonNull(name)) {
      throw new IllegalArgumentException("'" + name + "' is missing");
    }
    readFieldCount++;
    return object.get(name);
  }

  private void requireNoOtherFields() {
    if (object.size() != readFieldCount) {
      throw new IllegalArgumentException(
          "expected " + readFieldCount + " fields, but got " + object.size());
    }
  }
}
