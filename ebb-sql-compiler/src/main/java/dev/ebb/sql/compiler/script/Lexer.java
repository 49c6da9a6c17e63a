package dev.ebb.sql.compiler.script;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a script into tokens, and drops its comments. */
final class Lexer {
  private static final Pattern WORD = Pattern.compile("[\\p{L}_$][\\p{L}\\p{M}\\p{N}_$]*+");
  private static final Pattern NUMBER = Pattern.compile("\\d++");

  private final String script;
  private final List<Token> tokens = new ArrayList<>();
  private int position;
  private int nesting;

  private Lexer(String script) {
    this.script = script;
  }

  /** Returns the tokens of each statement that has any. The last one is an END. */
  static List<List<Token>> splitStatements(String script) {
    var lexer = new Lexer(script);
    var statements = new ArrayList<List<Token>>();
    while (lexer.position < script.length()) {
      List<Token> statement = lexer.readStatement();
      if (statement.size() > 1) {
        statements.add(statement);
      }
    }
    return statements;
  }

  private List<Token> readStatement() {
    tokens.clear();
    nesting = 0;
    while (position < script.length() && script.charAt(position) != ';') {
      readToken();
    }
    int endOffset = tokens.isEmpty() ? position : tokens.getLast().getEndOffset();
    tokens.add(new Token(Token.Kind.END, "", endOffset));
    position++;
    return List.copyOf(tokens);
  }

  private void readToken() {
    int character = script.codePointAt(position);
    if (Character.isWhitespace(character) || Character.isSpaceChar(character)) {
      position++;
    } else if (script.startsWith("--", position)) {
      int end = script.indexOf('\n', position);
      position = end < 0 ? script.length() : end;
    } else if (script.startsWith("/*+", position)) {
      throw new ScriptException(position, "hints, such as state TTLs, are not supported");
    } else if (script.startsWith("/*", position)) {
      position = findEnd("*/", position + 2, "comment");
    } else if (character == '"') {
      throw new ScriptException(
          position, "double quotes are not supported; write a `name` or a 'string'");
    } else if (character == '\'' || character == '`') {
      readQuoted(Character.toString(character));
    } else if (!tryRead(WORD, Token.Kind.WORD) && !tryRead(NUMBER, Token.Kind.NUMBER)) {
      nesting += "([".indexOf(character) >= 0 ? 1 : ")]".indexOf(character) >= 0 ? -1 : 0;
      if (nesting > ScriptLimits.MAX_NESTING) {
        throw new ScriptException(
            position,
            "parentheses are nested deeper than the limit of " + ScriptLimits.MAX_NESTING);
      }
      addToken(Token.Kind.SYMBOL, position + Character.charCount(character));
    }
  }

  private void readQuoted(String quote) {
    boolean isString = quote.equals("'");
    int end = position;
    do {
      end = findEnd(quote, end + 1, isString ? "string" : "name");
    } while (script.startsWith(quote, end));
    addToken(isString ? Token.Kind.STRING : Token.Kind.QUOTED_NAME, end);
  }

  private int findEnd(String terminator, int start, String subject) {
    int index = script.indexOf(terminator, start);
    if (index < 0) {
      throw new ScriptException(position, "this " + subject + " has no closing " + terminator);
    }
    return index + terminator.length();
  }

  private boolean tryRead(Pattern pattern, Token.Kind kind) {
    Matcher matcher = pattern.matcher(script).region(position, script.length());
    boolean isNext = matcher.lookingAt();
    if (isNext) {
      addToken(kind, matcher.end());
    }
    return isNext;
  }

  private void addToken(Token.Kind kind, int end) {
    if (tokens.size() == ScriptLimits.MAX_STATEMENT_TOKENS) {
      throw new ScriptException(
          position,
          "the statement has more tokens than the limit of " + ScriptLimits.MAX_STATEMENT_TOKENS);
    }
    tokens.add(new Token(kind, script.substring(position, end), position));
    position = end;
  }
}
