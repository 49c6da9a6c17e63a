package dev.ebb.sql.compiler;

import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * All of a statement that an edit must leave alone: what its state means, and whatever must treat a
 * retraction as it did the insertion. That excludes the expressions on append-only rows.
 *
 * @param parts nested lists of plain values
 */
record StateSignature(List<Object> parts) {
  static StateSignature of(Insert insert) {
    boolean dependsOnZone =
        insert
            .query()
            .streamParts()
            .filter(relation -> !relation.isAppendOnly())
            .flatMap(relation -> relation.listExpressions().stream())
            .flatMap(Expression::streamParts)
            .anyMatch(StateSignature::mayUseZone);
    return new StateSignature(
        List.of(
            insert.output(),
            dependsOnZone ? insert.zone().id() : "",
            describeSources(insert.query())));
  }

  /** Describes the input of a stage, whose rows are stored or in flight during a deploy. */
  private static Object describeInput(Relation relation) {
    return List.of(Column.listTypes(relation.listColumns()), describeSources(relation));
  }

  /** Whole rows that are stored must also keep the meaning of each column. */
  private static Object describeStoredInput(Relation relation) {
    return List.of(ColumnOrigins.listOrigins(relation), describeInput(relation));
  }

  private static Object describeSources(Relation relation) {
    boolean isEditable = relation.isAppendOnly();
    return switch (relation) {
      case Relation.Scan(var table, var columns) ->
          isEditable
              ? table.topic()
              : List.of(table.topic(), table.format(), table.primaryKey(), columns);
      case Relation.Project _, Relation.Filter _, Relation.Unnest _ when isEditable ->
          describeSources(relation.listInputs().getFirst());
      case Relation.Project(var input, var expressions) ->
          List.of("project", expressions, describeInput(input));
      case Relation.Filter(var input, var condition) ->
          List.of("filter", condition, describeInput(input));
      case Relation.Unnest(var input, var array, boolean isOuter) ->
          List.of("unnest", array, isOuter, describeInput(input));
      case Relation.Union(var inputs) ->
          List.of("union", inputs.stream().map(StateSignature::describeSources).toList());
      case Relation.Aggregate(var input, int keyCount, var calls) ->
          List.of(
              "aggregate",
              keyCount,
              calls,
              isEditable ? describeStoredInput(input) : describeInput(input));
      case Relation.Join(var kind, var left, var right, var keys, var condition) ->
          List.of(
              kind,
              keys,
              isEditable ? "" : condition,
              describeStoredInput(left),
              describeStoredInput(right));
      case Relation.Rank(var input, var key, var order, var ties, long limit, boolean hasNumber) ->
          List.of("rank", key, order, ties, limit, hasNumber, describeStoredInput(input));
    };
  }

  private static boolean mayUseZone(Expression expression) {
    return expression instanceof Expression.Call call
        && Stream.concat(Stream.of(call), call.arguments().stream())
            .anyMatch(part -> part.type().containsKind(SqlType.Kind.TIMESTAMP_LTZ));
  }
}
