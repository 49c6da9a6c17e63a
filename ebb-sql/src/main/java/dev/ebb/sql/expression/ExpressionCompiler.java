package dev.ebb.sql.expression;

import static java.util.Objects.requireNonNull;

import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.StoredZone;
import dev.ebb.sql.value.ValueException;
import dev.ebb.sql.value.Values;
import java.time.Instant;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns expressions into lambdas. */
public final class ExpressionCompiler {
  private static final @Nullable Object[] NO_COLUMNS = {};

  private final ZoneRules zone;

  public ExpressionCompiler(ZoneRules zone) {
    this.zone = zone;
  }

  public Evaluator compileExpression(Expression expression) {
    return switch (expression) {
      case Expression.Reference(int index, _) -> row -> row[index];
      case Expression.Literal(String text, SqlType type) ->
          new Constant(text == null ? null : Casts.create(SqlType.STRING, type, zone).apply(text));
      case Expression.Call call -> {
        Evaluator[] arguments = compileAll(call.arguments());
        Evaluator evaluator = compileCall(call, arguments);
        yield Arrays.stream(arguments).allMatch(Constant.class::isInstance)
            ? foldConstant(evaluator)
            : evaluator;
      }
    };
  }

  public Evaluator[] compileAll(List<Expression> expressions) {
    return expressions.stream().map(this::compileExpression).toArray(Evaluator[]::new);
  }

  /** Returns the value of an expression without references. */
  public @Nullable Object evaluateConstant(Expression expression) {
    return compileExpression(expression).evaluate(NO_COLUMNS);
  }

  /** A constant that fails must do so only for the rows that reach it. */
  private static Evaluator foldConstant(Evaluator evaluator) {
    try {
      return new Constant(evaluator.evaluate(NO_COLUMNS));
    } catch (ValueException _) {
      return evaluator;
    }
  }

  private Evaluator compileCall(Expression.Call call, Evaluator[] arguments) {
    SqlType type = call.type();
    Evaluator first = arguments[0];
    return switch (call.function()) {
      case AND -> Conditions.compileConnective(arguments, /* decisiveValue= */ false);
      case OR -> Conditions.compileConnective(arguments, /* decisiveValue= */ true);
      case NOT -> Strict.ofUnary(first, value -> !(Boolean) value);
      case IS_NULL -> row -> first.evaluate(row) == null;
      case IS_NOT_DISTINCT_FROM ->
          row -> Objects.deepEquals(first.evaluate(row), arguments[1].evaluate(row));
      case EQUAL -> Strict.ofBinary(arguments, Objects::deepEquals);
      case LESS -> Strict.ofBinary(arguments, (a, b) -> Values.compareValues(a, b) < 0);
      case LESS_OR_EQUAL -> Strict.ofBinary(arguments, (a, b) -> Values.compareValues(a, b) <= 0);
      case GREATER -> Strict.ofBinary(arguments, (a, b) -> Values.compareValues(a, b) > 0);
      case GREATER_OR_EQUAL ->
          Strict.ofBinary(arguments, (a, b) -> Values.compareValues(a, b) >= 0);
      case IN -> Conditions.compileIn(arguments);
      case CASE -> Conditions.compileCase(arguments);
      case COALESCE -> Conditions.compileCoalesce(arguments);
      case NULLIF ->
          Conditions.compileNullIf(arguments, Casts.create(type, getType(call, 1), zone));
      case REQUIRE_NOT_NULL -> Conditions.compileNullCheck(first, getText(call, 1));
      case CAST -> Strict.ofUnary(first, Casts.create(getType(call, 0), type, zone));
      case TRY_CAST -> {
        UnaryOperator<Object> cast = Casts.create(getType(call, 0), type, zone);
        yield Strict.ofUnary(first, value -> Casts.tryCast(cast, value));
      }
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MOD ->
          Strict.ofBinary(arguments, Arithmetic.createOperator(call.function(), type));
      case NEGATE -> Strict.ofUnary(first, value -> Arithmetic.negateNumber(value, type));
      case ABS -> Strict.ofUnary(first, value -> Arithmetic.getAbsoluteValue(value, type));
      case ROUND -> Strict.ofBinary(arguments, (a, b) -> Arithmetic.roundNumber(a, (Long) b, type));
      case FLOOR -> Strict.ofUnary(first, Arithmetic::floorNumber);
      case LIKE, LIKE_ESCAPE -> LikePattern.compileMatch(arguments);
      case CHAR_LENGTH -> Strict.ofUnary(first, text -> Strings.countCodePoints((String) text));
      case SUBSTRING -> Strict.ofAll(arguments, Strings::getSubstring);
      case TRIM -> Strict.ofAll(arguments, Strings::trimCharacters);
      case UPPER -> Strict.ofUnary(first, text -> ((String) text).toUpperCase(Locale.ROOT));
      case LOWER -> Strict.ofUnary(first, text -> ((String) text).toLowerCase(Locale.ROOT));
      case REPLACE -> Strict.ofAll(arguments, Strings::replaceOccurrences);
      case CONCAT -> Strict.ofAll(arguments, parts -> Strings.joinParts("", parts, 0));
      case CONCAT_WS ->
          row -> {
            @Nullable Object[] parts = evaluateAll(arguments, row);
            return parts[0] instanceof String separator
                ? Strings.joinParts(separator, parts, 1)
                : null;
          };
      case SPLIT_INDEX -> Strict.ofAll(arguments, Strings::getSplitPart);
      case REGEXP_EXTRACT -> RegexpExtraction.compileExtraction(arguments);
      case ADD_INTERVAL ->
          Strict.ofBinary(arguments, TimeFunctions.createAdder(type, getType(call, 1)));
      case FLOOR_TIME ->
          Strict.ofUnary(arguments[1], TimeFunctions.createFloor(getUnit(call), type, zone));
      case EXTRACT ->
          Strict.ofUnary(
              arguments[1], TimeFunctions.createExtractor(getUnit(call), getType(call, 1), zone));
      case TIMESTAMPDIFF -> {
        TimeField unit = getUnit(call);
        yield Strict.ofAll(
            arguments,
            values -> TimeFunctions.countUnits(unit, (Instant) values[1], (Instant) values[2]));
      }
      case DATE_FORMAT -> TimeFunctions.compileFormatter(arguments, getType(call, 0), zone);
      case TO_TIMESTAMP_LTZ ->
          getType(call, 0).isNumeric()
              ? Strict.ofBinary(arguments, (a, b) -> TimeFunctions.fromEpoch(a, (Long) b, type))
              : TimeFunctions.compileParser(
                  arguments,
                  type,
                  arguments.length == 2
                      ? zone
                      : new StoredZone(getText(call, 2), getText(call, 3)).decodeRules());
      case ROW, ARRAY -> row -> evaluateAll(arguments, row);
      case ELEMENT_AT ->
          Strict.ofBinary(arguments, (a, b) -> getElement((@Nullable Object[]) a, (Long) b));
      case CARDINALITY -> Strict.ofUnary(first, array -> (long) ((Object[]) array).length);
    };
  }

  /** Returns a new row with the results of {@code evaluators}. */
  public static @Nullable Object[] evaluateAll(Evaluator[] evaluators, @Nullable Object[] row) {
    var results = new @Nullable Object[evaluators.length];
    for (int index = 0; index < results.length; index++) {
      results[index] = evaluators[index].evaluate(row);
    }
    return results;
  }

  private static @Nullable Object getElement(@Nullable Object[] elements, long position) {
    return position < 1 || position > elements.length ? null : elements[(int) position - 1];
  }

  private static SqlType getType(Expression.Call call, int argumentIndex) {
    return call.arguments().get(argumentIndex).type();
  }

  private static String getText(Expression.Call call, int argumentIndex) {
    return requireNonNull(((Expression.Literal) call.arguments().get(argumentIndex)).text());
  }

  private static TimeField getUnit(Expression.Call call) {
    return TimeField.valueOf(getText(call, 0));
  }
}
