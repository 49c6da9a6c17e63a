package dev.ebb.sql.compiler.script;

import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Parses Flink's type names, for columns and for casts. */
public final class TypeParser {
  private static final int DEFAULT_DECIMAL_PRECISION = 10;
  private static final int DEFAULT_TIMESTAMP_PRECISION = 6;
  private static final int MAX_TIMESTAMP_PRECISION = 9;

  /**
   * A type as written. As in Flink, only a cast enforces a string's length.
   *
   * @param maxLength that of a CHAR or VARCHAR, and otherwise {@link Integer#MAX_VALUE}
   */
  public record DeclaredType(SqlType type, int maxLength, boolean isPadded) {}

  private final TokenCursor cursor;
  private int nesting;

  public TypeParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  public DeclaredType readType() {
    Token name = cursor.peekToken();
    countLevel(name);
    int outerNesting = nesting - 1;
    DeclaredType declared = readBaseType();
    while (cursor.tryConsume("ARRAY")) {
      countLevel(name);
      declared = declareType(SqlType.ofArray(declared.type));
    }
    nesting = outerNesting;
    return declared;
  }

  /** Reads an optional NULL or NOT NULL, and returns whether it is the latter. */
  boolean readNotNull() {
    return !cursor.tryConsume("NULL") && cursor.tryConsume("NOT", "NULL");
  }

  private void countLevel(Token name) {
    if (++nesting > ScriptLimits.MAX_NESTING) {
      throw name.createError(
          "the type is nested deeper than the limit of " + ScriptLimits.MAX_NESTING);
    }
  }

  private DeclaredType readBaseType() {
    if (cursor.peekToken().kind() != Token.Kind.WORD) {
      throw cursor.createError("a type");
    }
    Token name = cursor.readToken();
    String upperName = name.text().toUpperCase(Locale.ROOT);
    return switch (upperName) {
      case "BOOLEAN", "TINYINT", "SMALLINT", "INT", "BIGINT", "STRING", "DATE" ->
          declareType(SqlType.of(Kind.valueOf(upperName)));
      case "INTEGER" -> declareType(SqlType.INT);
      case "DOUBLE" -> {
        cursor.tryConsume("PRECISION");
        yield declareType(SqlType.DOUBLE);
      }
      case "VARCHAR" -> readStringType(Integer.MAX_VALUE, /* isPadded= */ false);
      case "CHAR" -> readStringType(1, /* isPadded= */ true);
      case "DECIMAL", "DEC", "NUMERIC" -> declareType(readDecimal());
      case "TIMESTAMP", "TIMESTAMP_LTZ" -> declareType(readTimestamp(Kind.valueOf(upperName)));
      case "ARRAY" -> {
        cursor.consumeTokens("<");
        SqlType element = readInnerType();
        cursor.consumeTokens(">");
        yield declareType(SqlType.ofArray(element));
      }
      case "ROW" -> declareType(readRow());
      case "FLOAT", "REAL" -> throw name.createError(upperName + " is not supported; use DOUBLE");
      case "MAP" -> throw name.createError("MAP is not supported; use a ROW with the known keys");
      default -> throw name.createError("the type " + name.text() + " is not supported");
    };
  }

  private DeclaredType readStringType(int defaultLength, boolean isPadded) {
    return new DeclaredType(
        SqlType.STRING, readParameter("length", 1, Integer.MAX_VALUE, defaultLength), isPadded);
  }

  private SqlType readDecimal() {
    if (!cursor.tryConsume("(")) {
      return SqlType.ofDecimal(DEFAULT_DECIMAL_PRECISION, 0);
    }
    int precision = cursor.readInteger("precision", 1, SqlType.MAX_DECIMAL_PRECISION);
    int scale = cursor.tryConsume(",") ? cursor.readInteger("scale", 0, precision) : 0;
    cursor.consumeTokens(")");
    return SqlType.ofDecimal(precision, scale);
  }

  private SqlType readTimestamp(Kind kind) {
    int precision =
        readParameter("precision", 0, MAX_TIMESTAMP_PRECISION, DEFAULT_TIMESTAMP_PRECISION);
    if (kind == Kind.TIMESTAMP && cursor.tryConsume("WITH", "LOCAL", "TIME", "ZONE")) {
      return SqlType.ofTimestamp(Kind.TIMESTAMP_LTZ, precision);
    }
    if (kind == Kind.TIMESTAMP) {
      cursor.tryConsume("WITHOUT", "TIME", "ZONE");
    }
    return SqlType.ofTimestamp(kind, precision);
  }

  private SqlType readRow() {
    boolean hasParentheses = cursor.tryConsume("(");
    if (!hasParentheses) {
      cursor.consumeTokens("<");
    }
    var names = new HashSet<String>();
    return SqlType.ofRow(cursor.readList(() -> readField(names), hasParentheses ? ")" : ">"));
  }

  private Column readField(Set<String> earlierNames) {
    Token name = cursor.readName();
    if (!earlierNames.add(name.getValue())) {
      throw name.createError("field '" + name.getValue() + "' is declared twice");
    }
    var field = new Column(name.getValue(), readInnerType());
    if (cursor.peekToken().kind() == Token.Kind.STRING) {
      cursor.readToken(); // Its description.
    }
    return field;
  }

  private SqlType readInnerType() {
    SqlType type = readType().type;
    readNotNull();
    return type;
  }

  private int readParameter(String subject, int min, int max, int defaultValue) {
    if (!cursor.tryConsume("(")) {
      return defaultValue;
    }
    int value = cursor.readInteger(subject, min, max);
    cursor.consumeTokens(")");
    return value;
  }

  private static DeclaredType declareType(SqlType type) {
    return new DeclaredType(type, Integer.MAX_VALUE, /* isPadded= */ false);
  }
}
