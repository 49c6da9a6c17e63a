package dev.ebb.sql.compiler.script;

import dev.ebb.api.Pipeline;
import dev.ebb.sql.plan.TopicFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The {@code WITH} clause of a table. */
final class TableOptions {
  private static final String IDLE_TIMEOUT = "scan.watermark.idle-timeout";
  private static final List<String> KEYS =
      List.of("connector", "topic", "format", "key.format", "value.format", IDLE_TIMEOUT);

  /** Leaves space for the suffixes of the error topic and of the stages' names. */
  private static final Pattern TOPIC = Pattern.compile("[a-zA-Z0-9._-]{1,160}");

  private static final Pattern DURATION =
      Pattern.compile(
          " *\\d{1,12} *(|ms|milli(second)?s?|s|sec(ond)?s?|m|min|minutes?|h|hours?|d|days?) *",
          Pattern.CASE_INSENSITIVE);

  private record Option(Token key, Token value) {}

  private final Token keyword;
  private final Map<String, Option> options = new HashMap<>();

  TableOptions(TokenCursor cursor) {
    keyword = cursor.peekToken();
    cursor.consumeTokens("WITH");
    cursor.consumeTokens("(");
    List<Option> listed = cursor.readList(() -> readOption(cursor), ")");
    // The options of another connector would only hide the real cause.
    listed.stream()
        .filter(option -> option.key.getValue().equals("connector"))
        .forEach(option -> requireOneOf(option, "kafka", "upsert-kafka"));
    listed.forEach(this::addOption);
    Option timeout = options.get(IDLE_TIMEOUT);
    if (timeout != null && !DURATION.matcher(timeout.value.getValue()).matches()) {
      throw timeout.value.createError(timeout.value.text() + " is not a duration, such as '1min'");
    }
  }

  String getTopic() {
    Token topic = getOption("topic").value;
    if (!TOPIC.matcher(topic.getValue()).matches()) {
      throw topic.createError("a topic's name must match " + TOPIC);
    }
    if (topic.getValue().equals(Pipeline.DEAD_LETTER_TOPIC)) {
      throw topic.createError("the topic " + topic.text() + " is reserved");
    }
    return topic.getValue();
  }

  TopicFormat getFormat() {
    if (!getOption("connector").value.getValue().equals("kafka")) {
      refuseOption("format", "'upsert-kafka' takes 'key.format' and 'value.format'");
      requireOneOf(getOption("key.format"), "json");
      requireOneOf(getOption("value.format"), "json");
      return TopicFormat.UPSERT_JSON;
    }
    refuseOption("key.format", "only 'upsert-kafka' has keys");
    Option format = options.get("value.format");
    if (format == null) {
      format = getOption("format");
    } else {
      refuseOption("format", "the table has 'value.format' too");
    }
    requireOneOf(format, "json", "debezium-json");
    return format.value.getValue().equals("json") ? TopicFormat.JSON : TopicFormat.DEBEZIUM_JSON;
  }

  private static Option readOption(TokenCursor cursor) {
    Token key = cursor.readString();
    cursor.consumeTokens("=");
    return new Option(key, cursor.readString());
  }

  private void addOption(Option option) {
    String key = option.key.getValue();
    if (key.startsWith("properties.")) {
      throw option.key.createError(
          "the option %s is not supported: a table is a topic of Ebb, which 'ebb connect' links to a broker"
              .formatted(option.key.text()));
    }
    if (!KEYS.contains(key)) {
      throw option.key.createError(
          "the option " + option.key.text() + " is not supported; a table takes only " + KEYS);
    }
    if (options.put(key, option) != null) {
      throw option.key.createError("the option " + option.key.text() + " is set twice");
    }
  }

  private Option getOption(String key) {
    Option option = options.get(key);
    if (option == null) {
      throw keyword.createError("the table needs the option '" + key + "'");
    }
    return option;
  }

  private void refuseOption(String key, String reason) {
    Option option = options.get(key);
    if (option != null) {
      throw option.key.createError("the option '" + key + "' is not allowed, since " + reason);
    }
  }

  private static void requireOneOf(Option option, String... values) {
    if (!List.of(values).contains(option.value.getValue())) {
      throw option.value.createError(
          "%s must be '%s', but is %s%s"
              .formatted(
                  option.key.text(),
                  String.join("' or '", values),
                  option.value.text(),
                  option.key.getValue().equals("connector")
                      ? "; 'ebb connect' links a topic to other systems"
                      : ""));
    }
  }
}
