package dev.ebb.sql.compiler.script;

import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.TopicFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the columns and constraints of one {@code CREATE TABLE}. */
final class TableParser {
  private final TokenCursor cursor;
  private final Set<String> names = new HashSet<>();
  private final List<Column> columns = new ArrayList<>();
  private final List<String> requiredColumns = new ArrayList<>();
  private final List<Token> selectList = new ArrayList<>();
  private List<Token> primaryKey = List.of();
  private Statement.@Nullable Watermark watermark;

  TableParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  Statement.CreateTable readTable(Token name, boolean isSkippedIfPresent, List<Token> tokens) {
    cursor.consumeTokens("(");
    cursor.readList(this::readElement, ")");
    ScriptParser.skipComment(cursor);
    var options = new TableOptions(cursor);
    TopicFormat format = options.getFormat();
    List<String> storedNames = Column.listNames(columns);
    for (Token column : primaryKey) {
      if (!storedNames.contains(column.getValue())) {
        throw column.createError(
            "the primary key's column '" + column.getValue() + "' is unknown or computed");
      }
    }
    if (format == TopicFormat.JSON && !primaryKey.isEmpty()) {
      throw primaryKey
          .getFirst()
          .createError(
              "the format 'json' only inserts, so it has no primary key; use 'upsert-kafka'");
    }
    if (format == TopicFormat.UPSERT_JSON && primaryKey.isEmpty()) {
      throw name.createError("'upsert-kafka' needs a PRIMARY KEY (...) NOT ENFORCED");
    }
    if (columns.isEmpty()) {
      throw name.createError("the table needs a column that is not computed");
    }
    var table =
        new InputTable(
            options.getTopic(),
            format,
            columns,
            primaryKey.stream().map(Token::getValue).toList(),
            requiredColumns);
    return new Statement.CreateTable(
        name, isSkippedIfPresent, tokens, table, selectList, watermark);
  }

  /** Returns the element's first token. */
  private Token readElement() {
    Token first = cursor.peekToken();
    if (cursor.tryConsume("WATERMARK", "FOR")) {
      if (watermark != null) {
        throw first.createError("the table has two watermarks");
      }
      Token column = cursor.readName();
      cursor.consumeTokens("AS");
      watermark = new Statement.Watermark(column, cursor.readExpression());
    } else if (!tryReadPrimaryKey(this::readKeyColumns)) {
      readColumn();
    }
    return first;
  }

  private void readColumn() {
    Token name = cursor.readName();
    if (!names.add(name.getValue())) {
      throw name.createError("column '" + name.getValue() + "' is declared twice");
    }
    if (!selectList.isEmpty()) {
      selectList.add(new Token(Token.Kind.SYMBOL, ",", name.offset()));
    }
    Token keyword = cursor.peekToken();
    if (cursor.tryConsume("AS")) {
      selectList.addAll(cursor.readExpression());
      selectList.add(keyword);
    } else {
      var typeParser = new TypeParser(cursor);
      columns.add(new Column(name.getValue(), typeParser.readType().type()));
      if (typeParser.readNotNull()) {
        requiredColumns.add(name.getValue());
      }
      if (cursor.peekToken().matchesText("METADATA")) {
        throw cursor.peekToken().createError("METADATA columns are not supported");
      }
      tryReadPrimaryKey(() -> List.of(name));
    }
    selectList.add(Token.ofName(name.getValue(), name.offset()));
    ScriptParser.skipComment(cursor);
  }

  private boolean tryReadPrimaryKey(Supplier<List<Token>> columnReader) {
    Token first = cursor.peekToken();
    if (cursor.tryConsume("CONSTRAINT")) {
      cursor.readName();
      cursor.consumeTokens("PRIMARY", "KEY");
    } else if (!cursor.tryConsume("PRIMARY", "KEY")) {
      return false;
    }
    if (!primaryKey.isEmpty()) {
      throw first.createError("the table has two primary keys");
    }
    primaryKey = columnReader.get();
    cursor.consumeTokens("NOT", "ENFORCED");
    return true;
  }

  private List<Token> readKeyColumns() {
    cursor.consumeTokens("(");
    return ScriptParser.readDistinctNames(cursor);
  }
}
