package dev.ebb.sql.compiler.script;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Parses a script's statements, except for their queries and expressions. */
public final class ScriptParser {
  private static final String ZONE_OPTION = "table.local-time-zone";
  private static final Set<String> QUERY_KEYWORDS =
      Set.of("SELECT", "WITH", "VALUES", "TABLE", "(");

  private ScriptParser() {}

  public static List<Statement> parseScript(String script) {
    var statements = new ArrayList<Statement>();
    for (List<Token> tokens : Lexer.splitStatements(script)) {
      var cursor = new TokenCursor(tokens);
      // A script's statements always run together, so Flink's brackets around them mean nothing.
      if (cursor.tryConsume("EXECUTE", "STATEMENT", "SET", "BEGIN")
          || !(cursor.tryConsume("BEGIN", "STATEMENT", "SET") || cursor.tryConsume("END"))) {
        statements.add(readStatement(cursor, tokens));
      }
      if (!cursor.isAtEnd()) {
        throw cursor.createError("a semicolon");
      }
    }
    return statements;
  }

  private static Statement readStatement(TokenCursor cursor, List<Token> tokens) {
    Token first = cursor.peekToken();
    if (cursor.tryConsume("SET")) {
      return readSetting(cursor);
    }
    if (cursor.tryConsume("INSERT") || cursor.tryConsume("EXECUTE", "INSERT")) {
      cursor.consumeTokens("INTO");
      return new Statement.InsertInto(
          cursor.readName(), tokens, readColumnNames(cursor), cursor.readRemaining());
    }
    if (cursor.tryConsume("CREATE")) {
      return readDefinition(cursor, tokens);
    }
    throw first.createError(
        isQueryStart(first)
            ? "a query needs an output; write INSERT INTO and a table before it"
            : "expected CREATE TABLE, CREATE VIEW, INSERT INTO or SET, but found " + first.text());
  }

  private static Statement readDefinition(TokenCursor cursor, List<Token> tokens) {
    cursor.tryConsume("TEMPORARY");
    if (cursor.peekToken().matchesText("FUNCTION") || cursor.peekToken().matchesText("SYSTEM")) {
      throw cursor
          .peekToken()
          .createError("user-defined functions are not supported; write a pipeline in Java");
    }
    boolean isTable = cursor.tryConsume("TABLE");
    if (!isTable && !cursor.tryConsume("VIEW")) {
      throw cursor.createError("TABLE or VIEW");
    }
    boolean isSkippedIfPresent = cursor.tryConsume("IF", "NOT", "EXISTS");
    Token name = cursor.readName();
    if (isTable) {
      return new TableParser(cursor).readTable(name, isSkippedIfPresent, tokens);
    }
    List<Token> columns = readColumnNames(cursor);
    skipComment(cursor);
    cursor.consumeTokens("AS");
    return new Statement.CreateView(
        name, isSkippedIfPresent, tokens, columns, cursor.readRemaining());
  }

  private static Statement readSetting(TokenCursor cursor) {
    Token key = cursor.readString();
    cursor.consumeTokens("=");
    Token value = cursor.readString();
    if (!key.getValue().equals(ZONE_OPTION)) {
      throw key.createError(
          (key.getValue().contains("ttl") ? "state TTLs are" : "the option " + key.text() + " is")
              + " not supported; a script can set only '"
              + ZONE_OPTION
              + "'");
    }
    try {
      return new Statement.SetZone(ZoneId.of(value.getValue()));
    } catch (DateTimeException _) {
      throw value.createError(value.text() + " is not a time zone, such as 'Europe/Berlin'");
    }
  }

  private static List<Token> readColumnNames(TokenCursor cursor) {
    if (isQueryStart(cursor.peekToken(1)) || !cursor.tryConsume("(")) {
      return List.of();
    }
    return readDistinctNames(cursor);
  }

  /** Reads a list of names after its opening parenthesis. */
  static List<Token> readDistinctNames(TokenCursor cursor) {
    List<Token> names = cursor.readList(cursor::readName, ")");
    var values = new HashSet<String>();
    for (Token name : names) {
      if (!values.add(name.getValue())) {
        throw name.createError("column '" + name.getValue() + "' is listed twice");
      }
    }
    return names;
  }

  static void skipComment(TokenCursor cursor) {
    if (cursor.tryConsume("COMMENT")) {
      cursor.readString();
    }
  }

  private static boolean isQueryStart(Token token) {
    return QUERY_KEYWORDS.stream().anyMatch(token::matchesText);
  }
}
