package dev.ebb.json.compat;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ebb.json.jackson.ExactValues;
import dev.ebb.json.jackson.ExtraForm;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.TimeZone;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializerBase;

/** Extends {@link ExactValues} to the types whose conventional form in a message is not exact. */
final class ExactStoredValues {
  static final String TEXT_MARKER = "=";

  private ExactStoredValues() {}

  @SuppressWarnings("JavaUtilDate") // Pipelines may use these types.
  static MapperBuilder<?, ?> configure(MapperBuilder<?, ?> builder) {
    return ExactValues.configure(builder)
        .withConfigOverride(
            JsonNode.class,
            override ->
                override.setIncludeAsProperty(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null)))
        .addModules(
            ExactNodes.createModule(),
            ExactOptionals.createModule(),
            createTextModule(
                Timestamp.class,
                time -> time.toInstant().toString(),
                text -> Timestamp.from(Instant.parse(text))),
            createTextModule(
                Time.class,
                time -> Long.toString(time.getTime()),
                text -> new Time(Long.parseLong(text))),
            createTextModule(
                Calendar.class,
                time -> time.toInstant().atZone(time.getTimeZone().toZoneId()).toString(),
                text -> convertToCalendar(ZonedDateTime.parse(text))));
  }

  @SuppressWarnings("JavaUtilDate") // Pipelines may use these types.
  static boolean hasTextForm(JavaType type) {
    return Stream.of(Timestamp.class, Time.class, Calendar.class).anyMatch(type::isTypeOrSubTypeOf);
  }

  static boolean isAtTextForm(JsonParser parser) {
    return parser.hasToken(JsonToken.VALUE_STRING) && parser.getString().startsWith(TEXT_MARKER);
  }

  /** Stores {@code type} as a marked string. Jackson's own form of it can still be read. */
  private static <T> SimpleModule createTextModule(
      Class<T> type, Function<T, String> formatter, Function<String, T> textParser) {
    var serializer =
        new ToStringSerializerBase(type) {
          @Override
          public String valueToString(Object value) {
            return TEXT_MARKER + formatter.apply(type.cast(value));
          }
        };
    return ExtraForm.createModule(
            type.getName(),
            type,
            parser ->
                isAtTextForm(parser)
                    ? textParser.apply(parser.getString().substring(TEXT_MARKER.length()))
                    : null)
        .addSerializer(type, serializer);
  }

  private static Calendar convertToCalendar(ZonedDateTime time) {
    Calendar calendar = Calendar.getInstance(TimeZone.getTimeZone(time.getZone()));
    calendar.setTimeInMillis(time.toInstant().toEpochMilli());
    return calendar;
  }
}
