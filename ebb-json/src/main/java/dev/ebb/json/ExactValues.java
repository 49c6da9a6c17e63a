package dev.ebb.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ebb.api.compat.ReplayRules;
import java.math.BigDecimal;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.StdConvertingSerializer;
import tools.jackson.databind.ser.std.ToStringSerializerBase;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.util.StdConverter;

/** Keeps what Jackson drops by default: offsets, zones, fractions of seconds and map entries. */
final class ExactValues {
  static final String TEXT_MARKER = "=";

  private ExactValues() {}

  static MapperBuilder<?, ?> configure(MapperBuilder<?, ?> builder) {
    return builder
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(DateTimeFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE)
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .addModule(
            new SimpleModule(DecimalKeyOrder.class.getName())
                .setSerializerModifier(new DecimalKeyOrder()));
  }

  /** Also covers the types whose form in a message is fixed by convention, and is not exact. */
  @SuppressWarnings("JavaUtilDate") // Pipelines may use these types.
  static MapperBuilder<?, ?> configureStored(MapperBuilder<?, ?> builder) {
    return configure(builder)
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

  /** Jackson sorts a map by the natural order of its keys, which merges 1.0 and 1.00. */
  private static final class DecimalKeyOrder extends ValueSerializerModifier {
    @Override
    public ValueSerializer<?> modifyMapSerializer(
        SerializationConfig config,
        MapType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      if (!type.getKeyType().hasRawClass(BigDecimal.class)
          || type.isTypeOrSubTypeOf(SortedMap.class)) {
        return serializer;
      }
      var sorter =
          new StdConverter<Object, Object>() {
            @Override
            public Object convert(Object map) {
              if (map instanceof SortedMap && !ReplayRules.RESORTED_DECIMAL_MAPS.isActive()) {
                return map;
              }
              var sorted =
                  new TreeMap<BigDecimal, Object>(
                      Comparator.<BigDecimal>naturalOrder().thenComparingInt(BigDecimal::scale));
              ((Map<?, ?>) map).forEach((key, value) -> sorted.put((BigDecimal) key, value));
              return sorted;
            }
          };
      return new StdConvertingSerializer(sorter, type, serializer, null);
    }
  }
}
