package dev.ebb.sql.compiler.calcite;

import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.script.Token;
import dev.ebb.sql.compiler.script.TokenCursor;
import dev.ebb.sql.compiler.script.TypeParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.config.Lex;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * A query in the form that Calcite parses. Tokens get lines of their own, so a line number leads
 * back to the script exactly, also where a token was replaced or added.
 */
final class QueryText {
  private static final SqlParser.Config PARSER_CONFIG =
      SqlParser.config()
          .withLex(Lex.JAVA)
          .withConformance(FlinkConformance.INSTANCE)
          .withIdentifierMaxLength(Integer.MAX_VALUE);

  /** Calcite has reserved these since the version that Flink has. */
  private static final List<String> UNRESERVED_WORDS =
      List.of("ASOF", "MATCH_CONDITION", "MEASURE", "UNSIGNED", "UUID");

  private final StringBuilder text = new StringBuilder();
  private final List<Integer> lineOffsets = new ArrayList<>();
  private final List<TypeParser.DeclaredType> castTypes = new ArrayList<>();
  private final Map<Integer, Token> tokensByOffset = new TreeMap<>();
  private final Token end;
  private int previousEndOffset = -1;

  QueryText(List<Token> tokens) {
    end = tokens.getLast();
    var cursor = new TokenCursor(tokens);
    var isCastByParenthesis = new ArrayDeque<Boolean>();
    boolean isAfterCast = false;
    while (!cursor.isAtEnd()) {
      Token token = cursor.readToken();
      tokensByOffset.put(token.offset(), token);
      // Calcite's own syntax for a ROW takes no CASE, unlike that of a function.
      if (UNRESERVED_WORDS.stream().anyMatch(token::matchesText)
          || (token.matchesText("ROW") && cursor.peekToken().matchesText("("))) {
        appendReplacement(Token.ofName(token.text(), token.offset()));
      } else {
        appendToken(token);
      }
      if (token.matchesText("(")) {
        isCastByParenthesis.push(isAfterCast);
      } else if (token.matchesText(")")) {
        isCastByParenthesis.poll();
      } else if (token.matchesText("AS") && Objects.equals(isCastByParenthesis.peek(), true)) {
        replaceType(cursor);
      }
      isAfterCast = token.matchesText("CAST") || token.matchesText("TRY_CAST");
    }
    appendReplacement(end);
  }

  SqlNode parseQuery() {
    try {
      // The parser reports the end at the last character, which must not be a token's.
      return SqlParser.create(text + " ", PARSER_CONFIG).parseQuery();
    } catch (SqlParseException e) {
      throw describeSyntaxError(e);
    }
  }

  TypeParser.DeclaredType getCastType(SqlDataTypeSpec replacement) {
    return castTypes.get(Integer.parseInt(replacement.getTypeName().getSimple()));
  }

  int getOffset(SqlParserPos position) {
    return getOffset(position.getLineNum(), position.getColumnNum());
  }

  int getOffset(int line, int column) {
    return line < 1 || line > lineOffsets.size()
        ? lineOffsets.getFirst()
        : lineOffsets.get(line - 1) + column - 1;
  }

  ScriptException createError(SqlNode node, String message) {
    return new ScriptException(getOffset(node.getParserPosition()), message);
  }

  private ScriptException describeSyntaxError(SqlParseException failure) {
    int offset = failure.getPos() == null ? getOffset(0, 0) : getOffset(failure.getPos());
    String message = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    if (failure.getCause() instanceof StackOverflowError) {
      return new ScriptException(offset, ExpressionRewriter.DEPTH_REFUSAL);
    }
    if (!message.matches("(Encountered|Incorrect syntax|Lexical error).*")) {
      return new ScriptException(offset, message);
    }
    Token token = tokensByOffset.get(offset);
    if (token == null) {
      return new ScriptException(
          offset, offset >= end.offset() ? "the statement is incomplete" : "syntax error");
    }
    boolean isReserved =
        SqlParser.create("", PARSER_CONFIG)
            .getMetadata()
            .isReservedWord(token.text().toUpperCase(Locale.ROOT));
    return token.createError(
        "syntax error at "
            + token.text()
            + (isReserved ? "; as a name, this keyword needs `backticks`" : ""));
  }

  /** Calcite lacks Flink's type names, so it gets the index of the parsed type as a name. */
  private void replaceType(TokenCursor cursor) {
    int offset = cursor.peekToken().offset();
    TypeParser.DeclaredType type = new TypeParser(cursor).readType();
    if (!castTypes.contains(type)) {
      castTypes.add(type);
    }
    appendReplacement(Token.ofName(Integer.toString(castTypes.indexOf(type)), offset));
  }

  private void appendReplacement(Token token) {
    previousEndOffset = -1;
    appendToken(token);
    previousEndOffset = -1;
  }

  /** Tokens that touch in the script stay together, since they may be parts of one, as in 1.5. */
  private void appendToken(Token token) {
    if (token.offset() != previousEndOffset) {
      text.append(lineOffsets.isEmpty() ? "" : "\n");
      lineOffsets.add(token.offset());
    }
    text.append(token.text());
    for (int index = 0; index < token.text().length(); index++) {
      if (token.text().charAt(index) == '\n') {
        lineOffsets.add(token.offset() + index + 1);
      }
    }
    previousEndOffset = token.getEndOffset();
  }
}
