package dev.ebb.sql.compiler;

import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.OutputTable;
import dev.ebb.sql.plan.Plan;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.TopicFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Prints a plan as one tree of operators for each statement. */
final class PlanPrinter {
  private static final Map<ScalarFunction, String> INFIX_OPERATORS =
      Map.ofEntries(
          Map.entry(ScalarFunction.AND, "AND"),
          Map.entry(ScalarFunction.OR, "OR"),
          Map.entry(ScalarFunction.IS_NOT_DISTINCT_FROM, "IS NOT DISTINCT FROM"),
          Map.entry(ScalarFunction.EQUAL, "="),
          Map.entry(ScalarFunction.LESS, "<"),
          Map.entry(ScalarFunction.LESS_OR_EQUAL, "<="),
          Map.entry(ScalarFunction.GREATER, ">"),
          Map.entry(ScalarFunction.GREATER_OR_EQUAL, ">="),
          Map.entry(ScalarFunction.ADD, "+"),
          Map.entry(ScalarFunction.SUBTRACT, "-"),
          Map.entry(ScalarFunction.MULTIPLY, "*"),
          Map.entry(ScalarFunction.DIVIDE, "/"));

  private final StringBuilder text = new StringBuilder();

  private PlanPrinter() {}

  static String formatPlan(Plan plan) {
    var printer = new PlanPrinter();
    plan.inserts().forEach(printer::printInsert);
    return printer.text.toString();
  }

  private void printInsert(Insert insert) {
    OutputTable output = insert.output();
    boolean keepsRows =
        output.format() == TopicFormat.UPSERT_JSON
            && !insert.isKeyedByPrimaryKey()
            && !insert.query().isAppendOnly();
    text.append(text.isEmpty() ? "" : "\n");
    printLine(
        0,
        "Write '%s' as %s: %s%s"
            .formatted(
                output.topic(),
                formatName(output.format()),
                joinAll(output.columns(), Column::toString),
                keepsRows ? " [keeps all rows of each primary key]" : ""));
    printRelation(1, insert.query());
    printLine(
        1,
        "Errors go to '%s'. The stages are '%s.*', in time zone %s."
            .formatted(output.getErrorTopic(), insert.stagePrefix(), insert.zone().id()));
  }

  private void printRelation(int depth, Relation relation) {
    printLine(depth, describeRelation(relation));
    relation.listInputs().forEach(input -> printRelation(depth + 1, input));
  }

  private void printLine(int depth, String line) {
    text.append("  ".repeat(depth)).append(ScriptException.escapeControlCharacters(line));
    text.append('\n');
  }

  private static String describeRelation(Relation relation) {
    List<Column> inputs =
        Column.makeNamesUnique(
            relation.listInputs().stream().flatMap(input -> input.listColumns().stream()).toList());
    IntFunction<String> names = index -> inputs.get(index).quoteName();
    String expressions = joinAll(relation.listExpressions(), each -> formatExpression(each, names));
    return switch (relation) {
      case Relation.Scan(var table, var columns) ->
          "Read '%s' as %s: %s%s"
              .formatted(
                  table.topic(),
                  formatName(table.format()),
                  joinAll(columns, Column::quoteName),
                  relation.isAppendOnly() ? "" : " [keeps the row of each primary key]");
      case Relation.Project _ -> "Select " + expressions;
      case Relation.Filter _ -> "Filter " + expressions;
      case Relation.Unnest unnest -> (unnest.isOuter() ? "Left unnest " : "Unnest ") + expressions;
      case Relation.Union _ -> "Union all";
      case Relation.Aggregate aggregate -> describeAggregate(aggregate, names);
      case Relation.Join join -> {
        int leftCount = join.left().listColumns().size();
        String keys =
            joinAll(
                join.keys(),
                key ->
                    names.apply(key.leftIndex())
                        + (key.isNullSafe() ? " IS NOT DISTINCT FROM " : " = ")
                        + names.apply(leftCount + key.rightIndex()));
        yield "Join %s on %s%s [keeps all rows of both inputs]"
            .formatted(
                join.kind(),
                keys,
                join.condition().equals(Expression.Literal.TRUE) ? "" : " where " + expressions);
      }
      case Relation.Rank rank ->
          "First %d per (%s), by (%s) and then %s [keeps %s]"
              .formatted(
                  rank.limit(),
                  joinAll(rank.partitionKey(), names::apply),
                  joinAll(
                      rank.sortKeys(),
                      key -> names.apply(key.index()) + (key.isDescending() ? " DESC" : "")),
                  formatName(rank.tieBreaker()),
                  rank.isAppendOnly()
                      ? "a count"
                      : rank.input().isAppendOnly() ? "those rows" : "all rows");
    };
  }

  private static String describeAggregate(Relation.Aggregate aggregate, IntFunction<String> names) {
    var calls = new StringJoiner(", ", ": ", "").setEmptyValue("");
    int argumentIndex = aggregate.keyCount();
    for (Relation.Aggregate.Call call : aggregate.calls()) {
      calls.add(
          call.function() == AggregateFunction.COUNT_ROWS
              ? "COUNT(*)"
              : "%s(%s%s)"
                  .formatted(
                      call.function(),
                      call.isDistinct() ? "DISTINCT " : "",
                      names.apply(argumentIndex++)));
    }
    return "Group by (%s)%s [keeps each group]"
        .formatted(joinAll(aggregate.listKeyIndexes(), names::apply), calls);
  }

  private static String formatExpression(Expression expression, IntFunction<String> names) {
    return switch (expression) {
      case Expression.Reference(int index, _) -> names.apply(index);
      case Expression.Literal(String text, SqlType type) -> {
        if (text == null || type.isNumeric() || type.equals(SqlType.BOOLEAN)) {
          yield Objects.requireNonNullElse(text, "NULL");
        }
        String quoted =
            "'" + text.replaceFirst("(?s)^(.{80}).{4,}", "$1...").replace("'", "''") + "'";
        yield type.equals(SqlType.STRING) ? quoted : type.kind() + " " + quoted;
      }
      case Expression.Call call when call.findPath(names).isPresent() ->
          call.findPath(names).orElseThrow();
      case Expression.Call(var function, var arguments, _)
          when INFIX_OPERATORS.containsKey(function) ->
          arguments.stream()
              .map(argument -> formatExpression(argument, names))
              .collect(Collectors.joining(" " + INFIX_OPERATORS.get(function) + " ", "(", ")"));
      case Expression.Call(var function, var arguments, var type) ->
          "%s(%s%s)"
              .formatted(
                  function,
                  joinAll(arguments, argument -> formatExpression(argument, names)),
                  function.name().endsWith("CAST") ? " AS " + type : "");
    };
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static <T> String joinAll(List<T> elements, Function<T, String> formatter) {
    return elements.stream().map(formatter).collect(Collectors.joining(", "));
  }
}
