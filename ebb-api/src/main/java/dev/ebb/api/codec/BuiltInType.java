package dev.ebb.api.codec;

import static dev.ebb.api.codec.FunctionCodec.ofPart;
import static dev.ebb.api.codec.FunctionCodec.ofParts;

import dev.ebb.api.compat.CodecRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.BitSet;
import java.util.Currency;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A class with a codec of its own, such as {@code String}, {@code Instant} or {@code BigDecimal}.
 * Pipelines have no use for this class.
 *
 * @param sampleFactory creates a synthetic value from any number
 */
@SuppressWarnings("JavaUtilDate") // Pipelines choose these types.
public record BuiltInType(
    Class<?> type,
    Schema schema,
    Codec<Object> codec,
    boolean isMutable,
    IntFunction<?> sampleFactory) {
  private static final Codec<BigInteger> BIG_INTEGER =
      ofPart(Codecs.BYTE_ARRAY, BigInteger::toByteArray, BigInteger::new);

  /** In the comments mode, a group of flags may have spaces and comments. */
  private static final Pattern INLINE_FLAGS = Pattern.compile("\\([\\s#]|\\(\\?[-a-zU\\s#]");

  /** {@link Schema.Dynamic} values store the index, so append new types. */
  static final List<BuiltInType> ALL =
      List.of(
          ofScalar(String.class, Codecs.STRING, Integer::toString),
          ofScalar(Boolean.class, Codecs.BOOLEAN, seed -> seed % 2 == 0),
          ofScalar(Byte.class, Primitives.createBoxCodec(Byte.class), seed -> (byte) seed),
          ofScalar(
              Character.class, Primitives.createBoxCodec(Character.class), seed -> (char) seed),
          ofScalar(Short.class, Codecs.SHORT, seed -> (short) seed),
          ofScalar(Integer.class, Codecs.INT, seed -> seed),
          ofScalar(Long.class, Codecs.LONG, seed -> (long) seed),
          ofScalar(Float.class, Primitives.createBoxCodec(Float.class), seed -> (float) seed),
          ofScalar(Double.class, Codecs.DOUBLE, seed -> (double) seed),
          ofScalar(Bytes.class, Codecs.BYTES, seed -> Bytes.encodeUtf8(Integer.toString(seed))),
          ofImmutable(BigInteger.class, BIG_INTEGER, BigInteger::valueOf),
          ofImmutable(
              BigDecimal.class,
              ofParts(
                  BIG_INTEGER,
                  BigDecimal::unscaledValue,
                  Codecs.INT,
                  BigDecimal::scale,
                  BigDecimal::new),
              BigDecimal::valueOf),
          ofImmutable(
              UUID.class,
              new FunctionCodec<>(
                  BuiltInType::writeUuid,
                  decoder -> new UUID(decoder.readLong(), decoder.readLong())),
              seed -> new UUID(seed, seed)),
          ofTime(Instant.class, TimeCodecs.INSTANT, Instant::from),
          ofTime(LocalDate.class, TimeCodecs.LOCAL_DATE, LocalDate::from),
          ofTime(LocalTime.class, TimeCodecs.LOCAL_TIME, LocalTime::from),
          ofTime(LocalDateTime.class, TimeCodecs.LOCAL_DATE_TIME, LocalDateTime::from),
          ofTime(OffsetTime.class, TimeCodecs.OFFSET_TIME, OffsetTime::from),
          ofTime(OffsetDateTime.class, TimeCodecs.OFFSET_DATE_TIME, OffsetDateTime::from),
          ofTime(ZonedDateTime.class, TimeCodecs.ZONED_DATE_TIME, time -> time),
          ofTime(ZoneOffset.class, TimeCodecs.ZONE_OFFSET, ZoneOffset::from),
          ofTime(ZoneId.class, TimeCodecs.ZONE_ID, ZoneId::from),
          ofTime(Year.class, ofPart(Codecs.INT, Year::getValue, Year::of), Year::from),
          ofTime(YearMonth.class, TimeCodecs.YEAR_MONTH, YearMonth::from),
          ofTime(MonthDay.class, ofText(MonthDay::parse), MonthDay::from),
          ofTime(
              TimeZone.class,
              ofPart(Codecs.STRING, TimeCodecs::formatZone, TimeZone::getTimeZone),
              time -> TimeZone.getTimeZone(time.getZone())),
          ofImmutable(Duration.class, TimeCodecs.DURATION, Duration::ofMillis),
          ofImmutable(Period.class, ofText(Period::parse), Period::ofDays),
          ofImmutable(URI.class, ofText(URI::create), seed -> URI.create("sample:" + seed)),
          ofImmutable(
              Locale.class,
              ofPart(Codecs.STRING, BuiltInType::formatLocale, Locale::forLanguageTag),
              seed -> seed % 2 == 0 ? Locale.US : Locale.FRANCE),
          ofImmutable(
              Currency.class,
              ofText(Currency::getInstance),
              seed -> Currency.getInstance(seed % 2 == 0 ? "USD" : "EUR")),
          ofImmutable(
              Pattern.class,
              ofParts(
                  Codecs.STRING,
                  Pattern::pattern,
                  Codecs.INT,
                  BuiltInType::findInitialFlags,
                  Pattern::compile),
              seed -> Pattern.compile(Integer.toString(seed))),
          ofImmutable(
              OptionalInt.class,
              ofParts(
                  Codecs.BOOLEAN,
                  OptionalInt::isPresent,
                  Codecs.INT,
                  optional -> optional.orElse(0),
                  (isPresent, value) -> isPresent ? OptionalInt.of(value) : OptionalInt.empty()),
              OptionalInt::of),
          ofImmutable(
              OptionalLong.class,
              ofParts(
                  Codecs.BOOLEAN,
                  OptionalLong::isPresent,
                  Codecs.LONG,
                  optional -> optional.orElse(0),
                  (isPresent, value) -> isPresent ? OptionalLong.of(value) : OptionalLong.empty()),
              OptionalLong::of),
          ofImmutable(
              OptionalDouble.class,
              ofParts(
                  Codecs.BOOLEAN,
                  OptionalDouble::isPresent,
                  Codecs.DOUBLE,
                  optional -> optional.orElse(0),
                  (isPresent, value) ->
                      isPresent ? OptionalDouble.of(value) : OptionalDouble.empty()),
              OptionalDouble::of),
          ofMutable(
              Date.class,
              ofPart(Codecs.LONG, Date::getTime, Date::new),
              seed -> Date.from(createTime(seed).toInstant())),
          ofMutable(
              java.sql.Date.class,
              ofPart(Codecs.LONG, java.sql.Date::getTime, java.sql.Date::new),
              seed -> new java.sql.Date(createTime(seed).toInstant().toEpochMilli())),
          ofMutable(Time.class, ofPart(Codecs.LONG, Time::getTime, Time::new), Time::new),
          ofMutable(
              Timestamp.class,
              ofPart(TimeCodecs.INSTANT, Timestamp::toInstant, Timestamp::from),
              seed -> Timestamp.from(createTime(seed).toInstant())),
          ofMutable(
              GregorianCalendar.class,
              TimeCodecs.CALENDAR,
              seed -> TimeCodecs.createCalendar(createTime(seed))),
          ofMutable(
              AtomicBoolean.class,
              ofPart(Codecs.BOOLEAN, AtomicBoolean::get, AtomicBoolean::new),
              seed -> new AtomicBoolean(seed % 2 == 0)),
          ofMutable(
              AtomicInteger.class,
              ofPart(Codecs.INT, AtomicInteger::get, AtomicInteger::new),
              AtomicInteger::new),
          ofMutable(
              AtomicLong.class,
              ofPart(Codecs.LONG, AtomicLong::get, AtomicLong::new),
              AtomicLong::new),
          ofMutable(
              BitSet.class,
              ofPart(Codecs.BYTE_ARRAY, BitSet::toByteArray, BitSet::valueOf),
              seed -> BitSet.valueOf(new long[] {seed})),
          ofMutable(
              StringBuilder.class,
              ofText(StringBuilder::new),
              seed -> new StringBuilder().append(seed)));

  private static final Map<String, BuiltInType> TYPES_BY_NAME =
      ALL.stream().collect(Collectors.toMap(each -> each.type.getName(), each -> each));

  public static BuiltInType of(Schema.BuiltIn schema) {
    return Objects.requireNonNull(TYPES_BY_NAME.get(schema.typeName()), schema.typeName());
  }

  /** An abstract type, such as {@code ZoneId}, also stands for the JDK's internal subclasses. */
  static Optional<BuiltInType> findType(Class<?> type) {
    boolean isInternal =
        ClassFields.isJdkClass(type)
            && !(Modifier.isPublic(type.getModifiers())
                && type.getModule().isExported(type.getPackageName()));
    Class<?> base = isInternal && type.getSuperclass() != null ? type.getSuperclass() : type;
    return Optional.ofNullable(TYPES_BY_NAME.get(base.getName()));
  }

  /** Returns whether all values of {@code type} are immutable and have no parts. */
  static boolean isImmutableLeaf(Class<?> type) {
    return type.isPrimitive()
        || Enum.class.isAssignableFrom(type)
        || findType(type).filter(builtIn -> !builtIn.isMutable).isPresent();
  }

  private static <T> BuiltInType ofScalar(Class<T> type, Codec<T> codec, IntFunction<T> samples) {
    return new BuiltInType(
        type, codec.getSchema(), FunctionCodec.eraseType(codec), /* isMutable= */ false, samples);
  }

  private static <T> BuiltInType ofImmutable(
      Class<T> type, Codec<T> codec, IntFunction<T> samples) {
    return new BuiltInType(
        type,
        new Schema.BuiltIn(type.getName()),
        FunctionCodec.eraseType(codec),
        /* isMutable= */ false,
        samples);
  }

  private static <T> BuiltInType ofMutable(Class<T> type, Codec<T> codec, IntFunction<T> samples) {
    return new BuiltInType(
        type,
        new Schema.BuiltIn(type.getName()),
        FunctionCodec.eraseType(codec),
        /* isMutable= */ true,
        samples);
  }

  private static <T> BuiltInType ofTime(
      Class<T> type, Codec<T> codec, Function<ZonedDateTime, T> query) {
    return ofImmutable(type, codec, seed -> query.apply(createTime(seed)));
  }

  private static <T> Codec<T> ofText(Function<String, T> parser) {
    return ofPart(Codecs.STRING, Object::toString, parser);
  }

  /** Consecutive seeds give times that differ in every unit from the year to the nanosecond. */
  private static ZonedDateTime createTime(int seed) {
    return Instant.EPOCH
        .plus(Duration.parse("P401DT1H1M1.001001001S").multipliedBy(seed % 100))
        .atZone(ZoneOffset.ofHours(seed % 12));
  }

  private static String formatLocale(Locale locale) {
    String tag = locale.toLanguageTag();
    if (!Locale.forLanguageTag(tag).equals(locale)) {
      throw new UnsupportedTypeException("the locale " + locale, "it has no language tag");
    }
    return tag;
  }

  /**
   * {@link Pattern#flags} includes the inline flags, which apply only from their position on. Only
   * the serialized form has those that the pattern was compiled with.
   */
  @SuppressWarnings("BanSerializableRead") // It reads what it has just written.
  private static int findInitialFlags(Pattern pattern) {
    if (!INLINE_FLAGS.matcher(pattern.pattern()).find()
        || KeyEncoding.isActive()
        || CodecRules.isFourthRelease()) {
      return pattern.flags();
    }
    var bytes = new ByteArrayOutputStream();
    try {
      try (var output = new ObjectOutputStream(bytes)) {
        output.writeObject(pattern);
      }
      try (var input = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray()))) {
        return ((Pattern) input.readObject()).flags(); // It is not compiled before its first use.
      }
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot copy the pattern " + pattern, e);
    }
  }

  private static void writeUuid(UUID uuid, Encoder encoder) {
    encoder.writeLong(uuid.getMostSignificantBits());
    encoder.writeLong(uuid.getLeastSignificantBits());
  }
}
