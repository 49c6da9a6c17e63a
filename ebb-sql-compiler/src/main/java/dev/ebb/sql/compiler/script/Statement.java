package dev.ebb.sql.compiler.script;

import dev.ebb.sql.plan.InputTable;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement of a script. Each query is a list of tokens that ends in an END. */
public sealed interface Statement {
  /** {@code SET 'table.local-time-zone'}, which applies to the later statements. */
  record SetZone(ZoneId zone) implements Statement {}

  /** {@code CREATE TABLE} or {@code CREATE VIEW}. */
  sealed interface Definition extends Statement {
    Token name();

    boolean isSkippedIfPresent();

    List<Token> tokens();
  }

  /**
   * A table over a topic.
   *
   * @param table has the columns that are not computed
   * @param selectList has the names and the expressions of all columns, in order
   */
  record CreateTable(
      Token name,
      boolean isSkippedIfPresent,
      List<Token> tokens,
      InputTable table,
      List<Token> selectList,
      @Nullable Watermark watermark)
      implements Definition {}

  /** A {@code WATERMARK} clause. */
  record Watermark(Token column, List<Token> expression) {}

  /** {@code columns} is empty if the view has the names of its query. */
  record CreateView(
      Token name,
      boolean isSkippedIfPresent,
      List<Token> tokens,
      List<Token> columns,
      List<Token> query)
      implements Definition {}

  /** {@code columns} is empty if the query fills all columns of {@code target}. */
  record InsertInto(Token target, List<Token> tokens, List<Token> columns, List<Token> query)
      implements Statement {}
}
