package dev.ebb.sql.value;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored form of rows: for each column, a flag and then its value. */
public final class RowCodec implements Codec<@Nullable Object[]> {
  private static final int MAX_LONG_DIGITS = 18;
  private static final long MICROS_PER_SECOND = 1_000_000;

  /** A switch over these is much faster than a call to one of many codecs. */
  private enum Form {
    BOOLEAN,
    LONG,
    DOUBLE,
    STRING,
    SMALL_DECIMAL,
    LARGE_DECIMAL,
    MILLIS,
    MICROS,
    NANOS,
    ROW,
    ARRAY
  }

  private record Field(Form form, int scale, @Nullable RowCodec nested) {}

  private final List<String> names;
  private final Field[] fields;

  /** Creates a codec whose schema has the names of {@code columns}. */
  public RowCodec(List<Column> columns) {
    names = Column.listNames(columns);
    fields = columns.stream().map(column -> createField(column.type())).toArray(Field[]::new);
  }

  /** Returns a codec whose schema names columns by their positions, which survives any renaming. */
  public static RowCodec ofTypes(List<SqlType> types) {
    return new RowCodec(
        IntStream.range(0, types.size())
            .mapToObj(index -> new Column("c" + index, types.get(index)))
            .toList());
  }

  public static RowCodec of(Relation relation) {
    return ofTypes(Column.listTypes(relation.listColumns()));
  }

  @Override
  public void encode(@Nullable Object[] row, Encoder encoder) {
    for (int index = 0; index < fields.length; index++) {
      encodeValue(fields[index], row[index], encoder);
    }
  }

  @Override
  public @Nullable Object[] decode(Decoder decoder) {
    var row = new @Nullable Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      row[index] = decodeValue(fields[index], decoder);
    }
    return row;
  }

  @Override
  public Schema getSchema() {
    return new Schema.RecordOf(
        "Row",
        IntStream.range(0, fields.length)
            .mapToObj(index -> new Schema.Member(names.get(index), describeField(fields[index])))
            .toList());
  }

  private static Field createField(SqlType type) {
    Form form =
        switch (type.kind()) {
          case NULL, BOOLEAN, PROCTIME -> Form.BOOLEAN;
          case TINYINT, SMALLINT, INT, BIGINT, DATE, INTERVAL_MONTHS, INTERVAL_MILLIS -> Form.LONG;
          case DOUBLE -> Form.DOUBLE;
          case STRING -> Form.STRING;
          case DECIMAL ->
              type.precision() <= MAX_LONG_DIGITS ? Form.SMALL_DECIMAL : Form.LARGE_DECIMAL;
          case TIMESTAMP, TIMESTAMP_LTZ ->
              type.precision() <= 3
                  ? Form.MILLIS
                  : type.precision() <= 6 ? Form.MICROS : Form.NANOS;
          case ROW -> Form.ROW;
          case ARRAY -> Form.ARRAY;
        };
    return new Field(
        form, type.scale(), type.isNested() ? ofTypes(Column.listTypes(type.fields())) : null);
  }

  private static Schema describeField(Field field) {
    return new Schema.NullableOf(
        switch (field.form) {
          case BOOLEAN -> Schema.Scalar.BOOLEAN;
          case LONG, SMALL_DECIMAL, MILLIS, MICROS -> Schema.Scalar.LONG;
          case DOUBLE -> Schema.Scalar.DOUBLE;
          case STRING -> Schema.Scalar.STRING;
          case LARGE_DECIMAL -> Schema.Scalar.BYTES;
          case NANOS -> new Schema.BuiltIn(Instant.class.getName());
          case ROW -> requireNonNull(field.nested).getSchema();
          case ARRAY -> new Schema.ListOf(describeField(requireNonNull(field.nested).fields[0]));
        });
  }

  private static void encodeValue(Field field, @Nullable Object value, Encoder encoder) {
    encoder.writeByte(value == null ? 0 : 1);
    if (value == null) {
      return;
    }
    switch (field.form) {
      case BOOLEAN -> encoder.writeByte((Boolean) value ? 1 : 0);
      case LONG -> encoder.writeSignedVarLong((Long) value);
      case DOUBLE -> encoder.writeLong(Double.doubleToRawLongBits((Double) value));
      case STRING -> Codecs.STRING.encode((String) value, encoder);
      case SMALL_DECIMAL ->
          encoder.writeSignedVarLong(
              ((BigDecimal) value).scaleByPowerOfTen(field.scale).longValue());
      case LARGE_DECIMAL ->
          encoder.writeBytes(Bytes.wrap(((BigDecimal) value).unscaledValue().toByteArray()));
      case MILLIS -> encoder.writeSignedVarLong(((Instant) value).toEpochMilli());
      case MICROS -> {
        var time = (Instant) value;
        encoder.writeSignedVarLong(
            time.getEpochSecond() * MICROS_PER_SECOND + time.getNano() / 1000);
      }
      case NANOS -> {
        var time = (Instant) value;
        encoder.writeSignedVarLong(time.getEpochSecond());
        encoder.writeSignedVarLong(time.getNano());
      }
      case ROW -> requireNonNull(field.nested).encode((@Nullable Object[]) value, encoder);
      case ARRAY -> {
        var elements = (@Nullable Object[]) value;
        encoder.writeVarLong(elements.length);
        for (Object element : elements) {
          encodeValue(requireNonNull(field.nested).fields[0], element, encoder);
        }
      }
    }
  }

  private static @Nullable Object decodeValue(Field field, Decoder decoder) {
    if (decoder.readByte() == 0) {
      return null;
    }
    return switch (field.form) {
      case BOOLEAN -> decoder.readByte() != 0;
      case LONG -> decoder.readSignedVarLong();
      case DOUBLE -> Double.longBitsToDouble(decoder.readLong());
      case STRING -> Codecs.STRING.decode(decoder);
      case SMALL_DECIMAL -> BigDecimal.valueOf(decoder.readSignedVarLong(), field.scale);
      case LARGE_DECIMAL -> {
        Bytes bytes = decoder.readBytes();
        yield new BigDecimal(
            new BigInteger(bytes.array(), bytes.offset(), bytes.length()), field.scale);
      }
      case MILLIS -> Instant.ofEpochMilli(decoder.readSignedVarLong());
      case MICROS -> Instant.EPOCH.plus(decoder.readSignedVarLong(), ChronoUnit.MICROS);
      case NANOS -> Instant.ofEpochSecond(decoder.readSignedVarLong(), decoder.readSignedVarLong());
      case ROW -> requireNonNull(field.nested).decode(decoder);
      case ARRAY -> {
        var elements = new @Nullable Object[decoder.readLength()];
        for (int index = 0; index < elements.length; index++) {
          elements[index] = decodeValue(requireNonNull(field.nested).fields[0], decoder);
        }
        yield elements;
      }
    };
  }
}
