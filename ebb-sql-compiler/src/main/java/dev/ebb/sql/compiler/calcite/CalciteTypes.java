package dev.ebb.sql.compiler.calcite;

import static java.util.Objects.requireNonNull;

import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import java.util.List;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.rel.type.StructKind;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;

/** Converts types to and from Calcite's, which serve only its validation. All are nullable. */
final class CalciteTypes {
  static final RelDataTypeFactory FACTORY =
      new SqlTypeFactoryImpl(
          new RelDataTypeSystemImpl() {
            @Override
            public int getMaxPrecision(SqlTypeName typeName) {
              return switch (typeName) {
                case DECIMAL -> SqlType.MAX_DECIMAL_PRECISION;
                case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> 9;
                default -> super.getMaxPrecision(typeName);
              };
            }

            @Override
            public int getMaxScale(SqlTypeName typeName) {
              return typeName == SqlTypeName.DECIMAL
                  ? SqlType.MAX_DECIMAL_PRECISION
                  : super.getMaxScale(typeName);
            }
          });

  private CalciteTypes() {}

  static RelDataType toCalcite(SqlType type) {
    RelDataType converted =
        switch (type.kind()) {
          case NULL, BOOLEAN, TINYINT, SMALLINT, BIGINT, DOUBLE, DATE ->
              FACTORY.createSqlType(SqlTypeName.valueOf(type.kind().name()));
          case INT -> FACTORY.createSqlType(SqlTypeName.INTEGER);
          case DECIMAL ->
              FACTORY.createSqlType(SqlTypeName.DECIMAL, type.precision(), type.scale());
          case STRING -> FACTORY.createSqlType(SqlTypeName.VARCHAR);
          case TIMESTAMP -> FACTORY.createSqlType(SqlTypeName.TIMESTAMP, type.precision());
          case TIMESTAMP_LTZ ->
              FACTORY.createSqlType(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE, type.precision());
          case INTERVAL_MONTHS -> createInterval(TimeUnit.MONTH);
          case INTERVAL_MILLIS -> createInterval(TimeUnit.SECOND);
          case PROCTIME -> FACTORY.createSqlType(SqlTypeName.TIME);
          case ROW -> toCalciteRow(type.fields(), StructKind.PEEK_FIELDS_NO_EXPAND);
          case ARRAY -> FACTORY.createArrayType(toCalcite(type.getElementType()), -1);
        };
    return FACTORY.createTypeWithNullability(converted, true);
  }

  static RelDataType toCalciteRow(List<Column> columns, StructKind kind) {
    return FACTORY.createStructType(
        kind,
        columns.stream().map(column -> toCalcite(column.type())).toList(),
        Column.listNames(columns));
  }

  static SqlType fromCalcite(RelDataType type) {
    SqlTypeName name = type.getSqlTypeName();
    return switch (name) {
      case INTEGER -> SqlType.INT;
      case FLOAT, REAL -> SqlType.DOUBLE;
      case DECIMAL -> SqlType.ofDecimal(type.getPrecision(), type.getScale());
      case CHAR, VARCHAR -> SqlType.STRING;
      case TIMESTAMP -> SqlType.ofTimestamp(Kind.TIMESTAMP, type.getPrecision());
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
          SqlType.ofTimestamp(Kind.TIMESTAMP_LTZ, type.getPrecision());
      case INTERVAL_MONTH -> SqlType.of(Kind.INTERVAL_MONTHS);
      case INTERVAL_SECOND -> SqlType.of(Kind.INTERVAL_MILLIS);
      case TIME -> SqlType.of(Kind.PROCTIME);
      case ROW ->
          SqlType.ofRow(
              type.getFieldList().stream()
                  .map(field -> new Column(field.getName(), fromCalcite(field.getType())))
                  .toList());
      case ARRAY -> SqlType.ofArray(fromCalcite(requireNonNull(type.getComponentType())));
      default -> SqlType.of(Kind.valueOf(name.name()));
    };
  }

  private static RelDataType createInterval(TimeUnit unit) {
    return FACTORY.createSqlIntervalType(new SqlIntervalQualifier(unit, null, SqlParserPos.ZERO));
  }
}
