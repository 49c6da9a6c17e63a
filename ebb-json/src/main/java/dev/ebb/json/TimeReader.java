package dev.ebb.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.StdDateFormat;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads a message's time exactly, or fails. By itself, Jackson takes every number for seconds, or
 * for milliseconds in a {@link Date}, and adjusts impossible dates.
 */
final class TimeReader extends DelegatingDeserializer {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?");

  private static final Pattern DIGIT_PATTERN = Pattern.compile("[yuMdHmsS]+");

  /** Matches a time in UTC that is another day elsewhere. Midnight is how dates are often sent. */
  private static final Pattern INSTANT_WITHIN_DAY = Pattern.compile(".*T(?![0:.]*Z).*Z");

  private static final Map<Class<?>, Function<Instant, Object>> INSTANT_CONVERTERS =
      Map.of(
          Instant.class, time -> time,
          OffsetDateTime.class, time -> time.atOffset(ZoneOffset.UTC),
          ZonedDateTime.class, time -> time.atZone(ZoneOffset.UTC),
          LocalDateTime.class, time -> LocalDateTime.ofInstant(time, ZoneOffset.UTC),
          LocalDate.class, time -> LocalDate.ofInstant(time, ZoneOffset.UTC),
          Date.class, Date::from,
          Timestamp.class, Timestamp::from,
          java.sql.Date.class, time -> new java.sql.Date(time.toEpochMilli()),
          Calendar.class, TimeReader::toCalendar,
          GregorianCalendar.class, TimeReader::toCalendar);

  private static final Set<Class<?>> OTHER_TYPES =
      Set.of(LocalTime.class, Duration.class, DayOfWeek.class);

  /**
   * What a property and its mapper declare.
   *
   * @param unit null if the size of a number must show it
   * @param writesNumbers whether the format writes this time as a number, which it must read back
   * @param textCheck null without a pattern
   * @param hasDigitPattern whether the pattern is one such as yyyyMMdd, which a number follows too
   */
  private record Declaration(
      @Nullable ChronoUnit unit,
      boolean writesNumbers,
      @Nullable Consumer<String> textCheck,
      boolean hasDigitPattern) {}

  private final Class<?> type;
  private final Declaration declaration;

  private TimeReader(ValueDeserializer<?> standard, Class<?> type, Declaration declaration) {
    super(standard);
    this.type = type;
    this.declaration = declaration;
  }

  static JacksonModule createModule() {
    var modifier =
        new ValueDeserializerModifier() {
          @Override
          public ValueDeserializer<?> modifyDeserializer(
              DeserializationConfig config,
              BeanDescription.Supplier description,
              ValueDeserializer<?> standard) {
            Class<?> type = description.getBeanClass();
            // A mapper's own deserializer knows its units.
            boolean isReplaced =
                (INSTANT_CONVERTERS.containsKey(type) || OTHER_TYPES.contains(type))
                    && standard.getClass().getName().startsWith("tools.jackson.");
            return isReplaced
                ? new TimeReader(standard, type, new Declaration(null, false, null, false))
                : standard;
          }

          @Override
          public ValueDeserializer<?> modifyEnumDeserializer(
              DeserializationConfig config,
              JavaType type,
              BeanDescription.Supplier description,
              ValueDeserializer<?> standard) {
            return modifyDeserializer(config, description, standard);
          }
        };
    return new SimpleModule(TimeReader.class.getName()).setDeserializerModifier(modifier);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new TimeReader(standard, type, declaration);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    JsonFormat.Value format = findFormatOverrides(context, property, type);
    boolean writesNumbers =
        format.getShape().isNumeric()
            || (!format.hasPattern()
                && format.getShape() == JsonFormat.Shape.ANY
                && context.isEnabled(
                    type == Duration.class
                        ? DateTimeFeature.WRITE_DURATIONS_AS_TIMESTAMPS
                        : DateTimeFeature.WRITE_DATES_AS_TIMESTAMPS));
    return new TimeReader(
        context.handleSecondaryContextualization(_delegatee, property, context.constructType(type)),
        type,
        new Declaration(
            findUnit(context, property, format, writesNumbers),
            writesNumbers,
            format.hasPattern() ? createTextCheck(format, context.getLocale()) : null,
            !writesNumbers && DIGIT_PATTERN.matcher(format.getPattern()).matches()));
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    boolean isNumber = parser.currentToken().isNumeric();
    if (!isNumber && !parser.hasToken(JsonToken.VALUE_STRING)) {
      return super.deserialize(parser, context);
    }
    String text = parser.getString().trim();
    try {
      if (declaration.textCheck != null
          && (!isNumber || declaration.hasDigitPattern || type == Duration.class)) {
        declaration.textCheck.accept(text);
        return isNumber && type != Duration.class
            ? readAsString(text, parser, context)
            : super.deserialize(parser, context);
      }
      if (isNumber || NUMBER.matcher(text).matches()) {
        return readNumber(new BigDecimal(text), parser, context);
      }
      return OTHER_TYPES.contains(type)
          ? super.deserialize(parser, context)
          : readText(text, parser, context);
    } catch (DateTimeException | ArithmeticException | IllegalArgumentException e) {
      throw InvalidFormatException.from(
          parser,
          "cannot read %.60s as %s: %s".formatted(text, type.getSimpleName(), e.getMessage()),
          text,
          type);
    }
  }

  private @Nullable ChronoUnit findUnit(
      DeserializationContext context,
      @Nullable BeanProperty property,
      JsonFormat.Value format,
      boolean writesNumbers) {
    NumericTime annotation = property == null ? null : property.getAnnotation(NumericTime.class);
    if (annotation != null) {
      return annotation.value();
    }
    if (type == LocalDate.class || type == LocalTime.class || type == DayOfWeek.class) {
      return null;
    }
    boolean readsNanos =
        Objects.requireNonNullElse(
            format.getFeature(JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS),
            context.isEnabled(DateTimeFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS));
    boolean writesNanos =
        format.getShape() != JsonFormat.Shape.NUMBER_INT
            && !isLegacyType()
            && Objects.requireNonNullElse(
                format.getFeature(JsonFormat.Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS),
                context.isEnabled(DateTimeFeature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS));
    return !readsNanos || (writesNumbers && !writesNanos) ? ChronoUnit.MILLIS : null;
  }

  private Consumer<String> createTextCheck(JsonFormat.Value format, Locale defaultLocale) {
    Locale locale = format.hasLocale() ? format.getLocale() : defaultLocale;
    if (OTHER_TYPES.contains(type)) {
      return _ -> {};
    }
    if (isLegacyType()) {
      return text -> {
        if (!text.isEmpty()) {
          TimeTexts.checkLegacyPattern(text, format.getPattern(), locale);
        }
      };
    }
    DateTimeFormatter pattern =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(format.getPattern())
            .toFormatter(locale);
    return text -> TimeTexts.checkDayOfMonth(text, pattern);
  }

  private Object readNumber(BigDecimal number, JsonParser parser, DeserializationContext context) {
    ChronoUnit unit = declaration.unit;
    // Jackson writes seconds with nine decimals, whichever unit it has for integers.
    boolean isOwnForm =
        (declaration.writesNumbers && number.scale() == 9 && !isLegacyType())
            || (declaration.writesNumbers && unit == null && OTHER_TYPES.contains(type));
    if (isOwnForm) {
      return super.deserialize(parser, context);
    }
    if (type == DayOfWeek.class) {
      throw new DateTimeException("a week may start with 0 or 1, on Sunday or Monday; use an int");
    }
    if (unit != null || number.signum() == 0) {
      return convertDuration(
          EpochNumbers.toDuration(number, Objects.requireNonNullElse(unit, ChronoUnit.SECONDS)));
    }
    try {
      if (OTHER_TYPES.contains(type)) {
        throw new DateTimeException("its unit is ambiguous");
      }
      return type == LocalDate.class
          ? EpochNumbers.inferDate(number)
          : convertDuration(Duration.between(Instant.EPOCH, EpochNumbers.inferInstant(number)));
    } catch (DateTimeException e) {
      throw new DateTimeException(e.getMessage() + "; @NumericTime declares the unit", e);
    }
  }

  private Object convertDuration(Duration duration) {
    if (type == Duration.class) {
      return duration;
    }
    return type == LocalTime.class
        ? LocalTime.ofNanoOfDay(duration.toNanos())
        : Objects.requireNonNull(INSTANT_CONVERTERS.get(type)).apply(Instant.EPOCH.plus(duration));
  }

  private Object readText(String text, JsonParser parser, DeserializationContext context) {
    String isoText = TimeTexts.toIsoForm(text);
    if (isLegacyType()) {
      if (!(context.getConfig().getDateFormat() instanceof StdDateFormat)) {
        return super.deserialize(parser, context);
      }
      TimeTexts.checkIsoFields(isoText);
    }
    if (type == LocalDate.class && INSTANT_WITHIN_DAY.matcher(isoText).matches()) {
      throw new DateTimeException("its date depends on the time zone");
    }
    return isoText.equals(text)
        ? super.deserialize(parser, context)
        : readAsString(isoText, parser, context);
  }

  private Object readAsString(String text, JsonParser parser, DeserializationContext context) {
    TokenBuffer replacement = context.bufferForInputBuffering(parser);
    replacement.writeString(text);
    try (JsonParser replaced = replacement.asParserOnFirstToken(context)) {
      return super.deserialize(replaced, context);
    }
  }

  private boolean isLegacyType() {
    return Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
  }

  private static Object toCalendar(Instant time) {
    return new Calendar.Builder()
        .setTimeZone(TimeZone.getTimeZone("UTC"))
        .setLocale(Locale.ROOT)
        .setInstant(time.toEpochMilli())
        .build();
  }
}
