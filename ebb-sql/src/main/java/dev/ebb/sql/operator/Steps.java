package dev.ebb.sql.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.Context;
import dev.ebb.sql.expression.Evaluator;
import dev.ebb.sql.expression.ExpressionCompiler;
import dev.ebb.sql.format.ErrorReporter;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.ValueException;
import dev.ebb.sql.value.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Creates the steps of stateless stages. */
public final class Steps {
  private static final @Nullable Object[] NO_ELEMENTS = {};

  /** Ends a chain whose reader takes any change. */
  public static final Step EMIT = RowChange::emitChange;

  /** Ends a chain whose reader takes one row at a time. */
  public static final Step EMIT_SEPARATELY =
      (before, after, context) -> {
        if (!Arrays.deepEquals(before, after)) {
          RowChange.emitChange(before, null, context);
          RowChange.emitChange(null, after, context);
        }
      };

  /** Computes something from a row. Null stands for a row that is omitted. */
  @FunctionalInterface
  private interface RowFunction {
    @Nullable Object @Nullable [] apply(@Nullable Object[] row);
  }

  /** Reports the rows for which {@code function} fails, and omits them. */
  private record CheckedFunction(RowFunction function, ErrorReporter errors) {
    @Nullable Object @Nullable [] apply(
        @Nullable Object @Nullable [] row, boolean isAdded, Context<RowChange> context) {
      if (row == null) {
        return null;
      }
      try {
        return function.apply(row);
      } catch (ValueException e) {
        errors.reportError(e, row, isAdded, context);
        return null;
      }
    }
  }

  private Steps() {}

  /** Ends a chain whose reader is keyed by the columns {@code keyIndexes}. */
  public static Step createKeyedEmitter(int[] keyIndexes) {
    return (before, after, context) -> {
      boolean hasOneKey =
          before == null || after == null || Values.haveEqualColumns(before, after, keyIndexes);
      (hasOneKey ? EMIT : EMIT_SEPARATELY).processChange(before, after, context);
    };
  }

  public static Step createSelection(int[] indexes, Step next) {
    return (before, after, context) ->
        next.processChange(
            before == null ? null : Values.selectColumns(before, indexes),
            after == null ? null : Values.selectColumns(after, indexes),
            context);
  }

  public static Step createProjection(
      Relation.Project project, ExpressionCompiler compiler, Step next) {
    Evaluator[] evaluators = compiler.compileAll(project.expressions());
    return createMapping(
        project.input(), row -> ExpressionCompiler.evaluateAll(evaluators, row), next);
  }

  public static Step createFilter(Relation.Filter filter, ExpressionCompiler compiler, Step next) {
    Evaluator condition = compiler.compileExpression(filter.condition());
    return createMapping(filter.input(), row -> condition.isTrue(row) ? row : null, next);
  }

  /** Pairs the rows by their elements' positions, so that unchanged elements cause no change. */
  public static Step createUnnest(Relation.Unnest unnest, ExpressionCompiler compiler, Step next) {
    Evaluator array = compiler.compileExpression(unnest.array());
    var function =
        new CheckedFunction(
            row -> array.evaluate(row) instanceof Object[] elements ? elements : NO_ELEMENTS,
            new ErrorReporter(unnest.input().listColumns()));
    int minCount = unnest.isOuter() ? 1 : 0;
    return (before, after, context) -> {
      var removed = function.apply(before, /* isAdded= */ false, context);
      var added = function.apply(after, /* isAdded= */ true, context);
      int removedCount = removed == null ? 0 : Math.max(removed.length, minCount);
      int addedCount = added == null ? 0 : Math.max(added.length, minCount);
      for (int index = 0; index < Math.max(removedCount, addedCount); index++) {
        next.processChange(
            index < removedCount
                ? appendElement(requireNonNull(before), requireNonNull(removed), index)
                : null,
            index < addedCount
                ? appendElement(requireNonNull(after), requireNonNull(added), index)
                : null,
            context);
      }
    };
  }

  private static Step createMapping(Relation input, RowFunction mapper, Step next) {
    var function = new CheckedFunction(mapper, new ErrorReporter(input.listColumns()));
    return (before, after, context) -> {
      var removed = function.apply(before, /* isAdded= */ false, context);
      var added = function.apply(after, /* isAdded= */ true, context);
      if (removed != null || added != null) {
        next.processChange(removed, added, context);
      }
    };
  }

  private static @Nullable Object[] appendElement(
      @Nullable Object[] row, @Nullable Object[] elements, int index) {
    @Nullable Object[] extended = Arrays.copyOf(row, row.length + 2);
    if (index < elements.length) {
      extended[row.length] = elements[index];
      extended[row.length + 1] = index + 1L;
    }
    return extended;
  }
}
