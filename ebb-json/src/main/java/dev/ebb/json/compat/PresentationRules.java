package dev.ebb.json.compat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ebb.json.jackson.ExtraForm;
import dev.ebb.json.jackson.SerializerDecorator;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotationIntrospectorPair;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.ToStringSerializerBase;
import tools.jackson.databind.type.LogicalType;

/**
 * Keeps {@link JsonInclude} and {@link JsonFormat} from dropping a part of a stored value. They
 * still apply to messages, and to keys, whose bytes must not change.
 */
@SuppressWarnings("JavaUtilDate") // Pipelines may use this type.
final class PresentationRules {
  private static final Map<Class<?>, Function<String, Object>> TIME_PARSERS =
      Map.of(
          Instant.class, Instant::parse,
          OffsetDateTime.class, OffsetDateTime::parse,
          ZonedDateTime.class, ZonedDateTime::parse,
          LocalDateTime.class, LocalDateTime::parse,
          LocalDate.class, LocalDate::parse,
          LocalTime.class, LocalTime::parse,
          OffsetTime.class, OffsetTime::parse,
          YearMonth.class, YearMonth::parse,
          Duration.class, Duration::parse,
          Date.class, text -> Date.from(Instant.parse(text)));

  private PresentationRules() {}

  /** Lets {@code builder} read both what the annotations write, and the exact forms. */
  static void registerReaders(MapperBuilder<?, ?> builder) {
    for (LogicalType type : List.of(LogicalType.Integer, LogicalType.Float, LogicalType.Boolean)) {
      builder.withCoercionConfig(
          type, config -> config.setCoercion(CoercionInputShape.String, CoercionAction.TryConvert));
    }
    builder.addModule(
        ExtraForm.createModule(
            "numeric boolean",
            Boolean.class,
            parser ->
                parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                    ? Map.of("0", false, "1", true).get(parser.getString())
                    : null));
    TIME_PARSERS.forEach(
        (type, textParser) ->
            builder.addModule(
                ExtraForm.createModule(
                    "exact " + type.getName(),
                    type::equals,
                    parser ->
                        ExactStoredValues.isAtTextForm(parser)
                            ? textParser.apply(
                                parser
                                    .getString()
                                    .substring(ExactStoredValues.TEXT_MARKER.length()))
                            : null)));
  }

  static boolean isTimeType(Class<?> type) {
    return TIME_PARSERS.containsKey(type);
  }

  static String formatTime(Object time) {
    return (time instanceof Date date ? Instant.ofEpochMilli(date.getTime()) : time).toString();
  }

  /** Reads the result of {@link #formatTime}, and returns nothing if it is of another type. */
  static Optional<Object> tryParseTime(Class<?> type, String text) {
    try {
      return Optional.ofNullable(TIME_PARSERS.get(type)).map(parser -> parser.apply(text));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  /** Returns {@code annotated}, whose times with a {@link JsonFormat} are then verified. */
  static ValueSerializer<Object> wrapAnnotatedWriter(
      ValueSerializer<Object> annotated, PatternedTimes times) {
    return new AnnotatedWriter(annotated, times);
  }

  static void registerWriters(
      MapperBuilder<?, ?> builder, BoundProperties bound, PatternedTimes times) {
    AnnotationIntrospector annotations = builder.annotationIntrospector();
    builder
        .changeDefaultPropertyInclusion(declared -> widenInclusion(declared, /* isRecord= */ false))
        .annotationIntrospector(
            new AnnotationIntrospectorPair(annotations, AnnotationIntrospector.nopInstance()) {
              @Override
              public JsonInclude.Value findPropertyInclusion(
                  MapperConfig<?> config, Annotated annotated) {
                Class<?> owner =
                    annotated instanceof AnnotatedMember member
                        ? member.getDeclaringClass()
                        : annotated.getRawType();
                return widenInclusion(
                    super.findPropertyInclusion(config, annotated), owner.isRecord());
              }
            })
        .addModule(
            new SimpleModule(PresentationRules.class.getName())
                .setSerializerModifier(
                    new ValueSerializerModifier() {
                      @Override
                      public ValueSerializer<?> modifySerializer(
                          SerializationConfig config,
                          BeanDescription.Supplier description,
                          ValueSerializer<?> standard) {
                        Class<?> type = description.getBeanClass();
                        return TIME_PARSERS.containsKey(type)
                            ? new TimeWriter(standard, type, bound, times)
                            : standard;
                      }
                    }));
  }

  /** A class keeps its rule for nulls: a setter may reject one, and an initializer replace it. */
  private static JsonInclude.Value widenInclusion(JsonInclude.Value declared, boolean isRecord) {
    return JsonInclude.Value.construct(
        switch (declared.getValueInclusion()) {
          case USE_DEFAULTS, ALWAYS -> declared.getValueInclusion();
          case NON_EMPTY ->
              isRecord ? JsonInclude.Include.NON_NULL : JsonInclude.Include.NON_ABSENT;
          case NON_DEFAULT, NON_ABSENT ->
              isRecord ? JsonInclude.Include.NON_NULL : declared.getValueInclusion();
          default -> JsonInclude.Include.NON_NULL;
        },
        JsonInclude.Include.USE_DEFAULTS);
  }

  /** Removes itself once Jackson supplies the property. */
  private static final class AnnotatedWriter extends SerializerDecorator {
    private final PatternedTimes times;

    AnnotatedWriter(ValueSerializer<?> standard, PatternedTimes times) {
      super(standard);
      this.times = times;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new AnnotatedWriter(standard, times);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      ValueSerializer<?> standard = context.handleSecondaryContextualization(_delegatee, property);
      if (property == null || property.getAnnotation(JsonFormat.class) == null) {
        return standard;
      }
      JavaType type = property.getType();
      while (type.getContentType() != null) {
        type = type.getContentType();
      }
      return isTimeType(type.getRawClass()) ? times.recordTimes(standard) : standard;
    }
  }

  private static final class TimeWriter extends SerializerDecorator {
    private final Class<?> type;
    private final BoundProperties bound;
    private final PatternedTimes times;

    TimeWriter(
        ValueSerializer<?> standard, Class<?> type, BoundProperties bound, PatternedTimes times) {
      super(standard);
      this.times = times;
      this.bound = bound;
      this.type = type;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new TimeWriter(standard, type, bound, times);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      if (findFormatOverrides(context, property, type).equals(JsonFormat.Value.empty())) {
        return context.handleSecondaryContextualization(_delegatee, property);
      }
      // A pipeline's own creator or deserializer would not know the exact form.
      if (property == null
          || !bound.containsProperty(property)
          || property.getAnnotation(JsonDeserialize.class) != null) {
        return times.recordTimes(context.handleSecondaryContextualization(_delegatee, property));
      }
      return new ToStringSerializerBase(type) {
        @Override
        public String valueToString(Object time) {
          return ExactStoredValues.TEXT_MARKER + formatTime(time);
        }
      };
    }
  }
}
