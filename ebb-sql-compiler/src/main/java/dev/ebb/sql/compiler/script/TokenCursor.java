package dev.ebb.sql.compiler.script;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads tokens in order. Their list ends in an END, which is never passed. */
public final class TokenCursor {
  private final List<Token> tokens;
  private int index;

  public TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  public Token peekToken() {
    return peekToken(0);
  }

  Token peekToken(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  public Token readToken() {
    Token token = peekToken();
    index += isAtEnd() ? 0 : 1;
    return token;
  }

  public boolean isAtEnd() {
    return peekToken().kind() == Token.Kind.END;
  }

  /** Consumes the keywords or symbols {@code expected} if all of them are next. */
  boolean tryConsume(String... expected) {
    for (int distance = 0; distance < expected.length; distance++) {
      if (!peekToken(distance).matchesText(expected[distance])) {
        return false;
      }
    }
    index += expected.length;
    return true;
  }

  void consumeTokens(String... expected) {
    if (!tryConsume(expected)) {
      throw createError(String.join(" ", expected));
    }
  }

  Token readName() {
    return peekToken().kind() == Token.Kind.WORD
        ? readToken()
        : readToken(Token.Kind.QUOTED_NAME, "a name");
  }

  Token readString() {
    return readToken(Token.Kind.STRING, "a string");
  }

  int readInteger(String subject, int min, int max) {
    Token token = readToken(Token.Kind.NUMBER, "a number");
    long value = token.text().length() > 18 ? Long.MAX_VALUE : Long.parseLong(token.text());
    if (value < min || value > max) {
      throw token.createError(
          "the %s must be from %d to %d, but is %s".formatted(subject, min, max, token.text()));
    }
    return (int) value;
  }

  /** Reads elements that are separated by commas, and then {@code terminator}. */
  <T> List<T> readList(Supplier<T> elementReader, String terminator) {
    var elements = new ArrayList<T>();
    do {
      elements.add(elementReader.get());
    } while (tryConsume(","));
    if (!tryConsume(terminator)) {
      throw createError("a comma or " + terminator);
    }
    return elements;
  }

  /** Reads up to the end of a list's element or of the statement, or to its COMMENT. */
  List<Token> readExpression() {
    int start = index;
    for (int depth = 0; !isAtEnd(); index++) {
      Token token = peekToken();
      boolean isComment = token.matchesText("COMMENT") && peekToken(1).kind() == Token.Kind.STRING;
      boolean isClosing = token.matchesText(")") || token.matchesText("]");
      if (depth == 0 && (isClosing || isComment || token.matchesText(","))) {
        break;
      }
      depth += token.matchesText("(") || token.matchesText("[") ? 1 : isClosing ? -1 : 0;
    }
    if (index == start) {
      throw createError("an expression");
    }
    return tokens.subList(start, index);
  }

  /** Returns the remaining tokens, with the END. */
  List<Token> readRemaining() {
    List<Token> remaining = tokens.subList(index, tokens.size());
    index = tokens.size() - 1;
    return remaining;
  }

  ScriptException createError(String expected) {
    String actual = isAtEnd() ? "the statement's end" : peekToken().text();
    return peekToken().createError("expected " + expected + ", but found " + actual);
  }

  private Token readToken(Token.Kind kind, String description) {
    if (peekToken().kind() != kind) {
      throw createError(description);
    }
    return readToken();
  }
}
