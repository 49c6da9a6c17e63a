package dev.ebb.sql.compiler.typing;

import static dev.ebb.sql.compiler.typing.Expressions.castTo;
import static dev.ebb.sql.compiler.typing.Expressions.createCall;
import static dev.ebb.sql.compiler.typing.Expressions.createInteger;
import static dev.ebb.sql.compiler.typing.Expressions.createString;
import static dev.ebb.sql.plan.SqlType.BOOLEAN;
import static dev.ebb.sql.plan.SqlType.STRING;

import dev.ebb.sql.compiler.script.TypeParser;
import dev.ebb.sql.expression.LikePattern;
import dev.ebb.sql.expression.RegexpExtraction;
import dev.ebb.sql.expression.TimeField;
import dev.ebb.sql.expression.TimeFunctions;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Expression.Call;
import dev.ebb.sql.plan.Expression.Literal;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import dev.ebb.sql.plan.StoredZone;
import dev.ebb.sql.value.ValueException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the arguments of a function or an operator, and returns its typed expression. */
public final class CallResolver {
  private static final int MAX_PADDED_LENGTH = 65_535;
  private static final SqlType MILLISECOND_INSTANT = SqlType.ofTimestamp(Kind.TIMESTAMP_LTZ, 3);

  private final String name;
  private final List<Expression> arguments;

  private CallResolver(String name, List<Expression> arguments) {
    this.name = name;
    this.arguments = arguments;
    arguments.forEach(argument -> Expressions.requireValues(argument.type()));
  }

  /** {@code name} is in upper case. A time unit or a side to trim is a string literal. */
  public static Expression resolveCall(String name, List<Expression> arguments) {
    try {
      return findResolver(name).apply(new CallResolver(name, arguments));
    } catch (ValueException | DateTimeException e) { // A constant pattern or zone is invalid.
      throw new TypingException(String.valueOf(e.getMessage()));
    }
  }

  public static Expression resolveCast(
      Expression value, TypeParser.DeclaredType target, boolean isTry) {
    Expressions.requireValues(value.type());
    Expression cast = castTo(value, target.type());
    if (isTry && !cast.equals(value)) {
      cast = createCall(ScalarFunction.TRY_CAST, target.type(), value);
    }
    if (target.isPadded()) {
      if (target.maxLength() > MAX_PADDED_LENGTH) {
        throw new TypingException("a cast to CHAR is limited to a length of " + MAX_PADDED_LENGTH);
      }
      Literal padding = createString(" ".repeat(target.maxLength()));
      cast = createCall(ScalarFunction.CONCAT, STRING, cast, padding);
    }
    if (target.maxLength() == Integer.MAX_VALUE) {
      return cast;
    }
    Literal length = createInteger(target.maxLength());
    return createCall(ScalarFunction.SUBSTRING, STRING, cast, createInteger(1), length);
  }

  public static Expression resolveField(Expression row, int index) {
    SqlType type = row.type().fields().get(index).type();
    return createCall(ScalarFunction.ELEMENT_AT, type, row, createInteger(index + 1L));
  }

  /** Refuses an unknown function before its arguments are examined. */
  public static void requireSupport(String name) {
    var _ = findResolver(name);
  }

  private static Function<CallResolver, Expression> findResolver(String name) {
    return switch (name) {
      case "AND", "OR" -> call -> call.resolveUniform(ScalarFunction.valueOf(name), BOOLEAN);
      case "NOT" -> createFixed(ScalarFunction.NOT, BOOLEAN, BOOLEAN);
      case "IS NULL" -> call -> new Call(ScalarFunction.IS_NULL, call.arguments, BOOLEAN);
      case "IS UNKNOWN" -> createFixed(ScalarFunction.IS_NULL, BOOLEAN, BOOLEAN);
      case "IS TRUE", "IS FALSE" -> CallResolver::resolveTruthTest;
      case "IS NOT NULL", "IS NOT UNKNOWN", "IS NOT TRUE", "IS NOT FALSE", "NOT IN", "NOT LIKE" ->
          call -> call.negateCall(name.replace("NOT ", ""));
      case "IS DISTINCT FROM" -> call -> call.negateCall("IS NOT DISTINCT FROM");
      case "IS NOT DISTINCT FROM" ->
          call -> call.resolveComparison(ScalarFunction.IS_NOT_DISTINCT_FROM);
      case "=" -> call -> call.resolveEquality(ScalarFunction.EQUAL);
      case "<>", "!=" -> call -> call.negateCall("=");
      case "<" -> call -> call.resolveOrdering(ScalarFunction.LESS);
      case "<=" -> call -> call.resolveOrdering(ScalarFunction.LESS_OR_EQUAL);
      case ">" -> call -> call.resolveOrdering(ScalarFunction.GREATER);
      case ">=" -> call -> call.resolveOrdering(ScalarFunction.GREATER_OR_EQUAL);
      case "IN" -> call -> call.resolveEquality(ScalarFunction.IN);
      case "CASE" -> CallResolver::resolveCase;
      case "COALESCE" -> CallResolver::resolveCoalesce;
      case "NULLIF" -> CallResolver::resolveNullIf;
      case "+", "-" -> call -> call.arguments.size() == 1 ? call.resolveSign() : call.resolveSum();
      case "*" -> CallResolver::resolveProduct;
      case "/" -> CallResolver::resolveQuotient;
      case "%", "MOD" -> call -> call.resolveArithmetic(ScalarFunction.MOD);
      case "ABS" -> CallResolver::resolveAbs;
      case "ROUND" -> CallResolver::resolveRound;
      case "FLOOR" -> CallResolver::resolveFloor;
      case "LIKE" -> CallResolver::resolveLike;
      case "CHAR_LENGTH", "CHARACTER_LENGTH" ->
          createFixed(ScalarFunction.CHAR_LENGTH, SqlType.INT, STRING);
      case "SUBSTRING" -> CallResolver::resolveSubstring;
      case "UPPER", "LOWER" -> createFixed(ScalarFunction.valueOf(name), STRING, STRING);
      case "TRIM", "REPLACE" ->
          createFixed(ScalarFunction.valueOf(name), STRING, STRING, STRING, STRING);
      case "||", "CONCAT" -> call -> call.resolveUniform(ScalarFunction.CONCAT, STRING);
      case "CONCAT_WS" -> call -> call.resolveUniform(ScalarFunction.CONCAT_WS, STRING);
      case "SPLIT_INDEX" ->
          createFixed(ScalarFunction.SPLIT_INDEX, STRING, STRING, STRING, SqlType.INT);
      case "REGEXP_EXTRACT" -> CallResolver::resolveRegexpExtract;
      case "EXTRACT" -> CallResolver::resolveExtract;
      case "TIMESTAMPDIFF" -> CallResolver::resolveTimestampDiff;
      case "DATE_FORMAT" -> CallResolver::resolveDateFormat;
      case "TO_TIMESTAMP_LTZ" -> CallResolver::resolveToTimestamp;
      case "PROCTIME" -> CallResolver::resolveProctime;
      case "ROW" -> CallResolver::resolveRow;
      case "ARRAY" -> CallResolver::resolveArray;
      case "ITEM" -> CallResolver::resolveItem;
      case "DOT" -> CallResolver::resolveDot;
      case "CARDINALITY" -> CallResolver::resolveCardinality;
      default -> throw new TypingException(UnsupportedFunctions.describeRefusal(name));
    };
  }

  private static Function<CallResolver, Expression> createFixed(
      ScalarFunction function, SqlType type, SqlType... parameters) {
    return call -> call.resolveFixed(function, type, parameters);
  }

  private Expression resolveTruthTest() {
    var truth = new Literal(name.substring("IS ".length()), BOOLEAN);
    return createCall(ScalarFunction.IS_NOT_DISTINCT_FROM, BOOLEAN, getArgument(0, BOOLEAN), truth);
  }

  private Expression resolveEquality(ScalarFunction function) {
    return streamIndexes().allMatch(this::isRowConstructor)
        ? compareFields()
        : resolveComparison(function);
  }

  private Expression resolveCoalesce() {
    requireCount(1, Integer.MAX_VALUE);
    List<Expression> values = castToCommonType(arguments);
    return new Call(ScalarFunction.COALESCE, values, values.getFirst().type());
  }

  private Expression resolveNullIf() {
    requireCount(2, 2);
    SqlType compared = TypeRules.findComparedType(listTypes());
    Expression other = castTo(arguments.getLast(), compared);
    return createCall(ScalarFunction.NULLIF, getType(0), arguments.getFirst(), other);
  }

  private Expression resolveAbs() {
    requireCount(1, 1);
    return new Call(ScalarFunction.ABS, arguments, getArgument(0, SqlType::isNumeric).type());
  }

  private Expression resolveSubstring() {
    return arguments.size() == 2
        ? resolveFixed(ScalarFunction.SUBSTRING, STRING, STRING, SqlType.INT)
        : resolveFixed(ScalarFunction.SUBSTRING, STRING, STRING, SqlType.INT, SqlType.INT);
  }

  private Expression resolveExtract() {
    return createCall(ScalarFunction.EXTRACT, SqlType.BIGINT, getField(0, false), getTime(1));
  }

  private Expression resolveProctime() {
    requireCount(0, 0);
    return new Literal(null, SqlType.of(Kind.PROCTIME));
  }

  private Expression resolveArray() {
    requireCount(1, Integer.MAX_VALUE);
    List<Expression> elements = castToCommonType(arguments);
    return new Call(ScalarFunction.ARRAY, elements, SqlType.ofArray(elements.getFirst().type()));
  }

  private Expression resolveItem() {
    SqlType type = getArray().type().getElementType();
    return createCall(ScalarFunction.ELEMENT_AT, type, getArray(), getArgument(1, SqlType.INT));
  }

  private Expression resolveCardinality() {
    requireCount(1, 1);
    return createCall(ScalarFunction.CARDINALITY, SqlType.INT, getArray());
  }

  private Expression negateCall(String positiveName) {
    return createCall(ScalarFunction.NOT, BOOLEAN, resolveCall(positiveName, arguments));
  }

  private Expression resolveOrdering(ScalarFunction function) {
    require(!getType(0).isNested());
    return resolveComparison(function);
  }

  /** A string that meets a date or a timestamp is read as one. */
  private Expression resolveComparison(ScalarFunction function) {
    boolean hasTime = listTypes().stream().anyMatch(SqlType::isDateOrTimestamp);
    SqlType type =
        TypeRules.findComparedType(
            listTypes().stream().filter(each -> !hasTime || !each.equals(STRING)).toList());
    var compared = new ArrayList<Expression>();
    for (Expression argument : arguments) {
      if (hasTime && argument instanceof Literal(String text, var own) && own.equals(STRING)) {
        Expressions.evaluateLiteral(new Literal(text, type));
      }
      compared.add(Expressions.widenTo(argument, type));
    }
    return new Call(function, compared, BOOLEAN);
  }

  /** {@code (a, b) = (c, d)} is NULL if a field is, unlike the equality of two ROW columns. */
  private Expression compareFields() {
    List<Expression> fields = ((Call) arguments.getFirst()).arguments();
    var alternatives = new ArrayList<Expression>();
    for (int index = 1; index < arguments.size(); index++) {
      require(getType(index).fields().size() == fields.size());
      List<Expression> others = ((Call) arguments.get(index)).arguments();
      alternatives.add(
          Expressions.joinConjuncts(
              IntStream.range(0, fields.size())
                  .mapToObj(
                      field -> resolveCall("=", List.of(fields.get(field), others.get(field))))
                  .toList()));
    }
    return alternatives.size() == 1 ? alternatives.getFirst() : resolveCall("OR", alternatives);
  }

  private Expression resolveCase() {
    IntPredicate isResult = index -> index % 2 == 1 || index == arguments.size() - 1;
    SqlType type =
        TypeRules.findCommonType(streamIndexes().filter(isResult).mapToObj(this::getType).toList());
    return new Call(
        ScalarFunction.CASE,
        streamIndexes()
            .mapToObj(
                index ->
                    isResult.test(index)
                        ? Expressions.widenTo(arguments.get(index), type)
                        : getArgument(index, BOOLEAN))
            .toList(),
        type);
  }

  private Expression resolveSign() {
    Expression value = getArgument(0, type -> type.isNumeric() || type.isInterval());
    return name.equals("+") ? value : createCall(ScalarFunction.NEGATE, value.type(), value);
  }

  private Expression resolveSum() {
    boolean isAddition = name.equals("+");
    ScalarFunction function = isAddition ? ScalarFunction.ADD : ScalarFunction.SUBTRACT;
    if (getType(0).isInterval() && getType(0).equals(getType(1))) {
      return new Call(function, arguments, getType(0));
    }
    if (isAddition && getType(0).isInterval() && getType(1).isDateOrTimestamp()) {
      return resolveCall(name, arguments.reversed());
    }
    if (!getType(0).isDateOrTimestamp()) {
      return resolveArithmetic(function);
    }
    if (!isAddition && getType(1).isDateOrTimestamp()) {
      throw new TypingException("two times cannot be subtracted; use TIMESTAMPDIFF");
    }
    Expression interval = resolveCall(name, List.of(getArgument(1, SqlType::isInterval)));
    return createCall(ScalarFunction.ADD_INTERVAL, getType(0), arguments.getFirst(), interval);
  }

  private Expression resolveProduct() {
    if (getType(1).isInterval() && getType(0).isNumeric()) {
      return resolveCall(name, arguments.reversed());
    }
    return getType(0).isInterval()
        ? scaleInterval(ScalarFunction.MULTIPLY)
        : resolveArithmetic(ScalarFunction.MULTIPLY);
  }

  private Expression resolveQuotient() {
    return getType(0).isInterval()
        ? scaleInterval(ScalarFunction.DIVIDE)
        : resolveArithmetic(ScalarFunction.DIVIDE);
  }

  private Expression scaleInterval(ScalarFunction function) {
    return createCall(
        function, getType(0), arguments.getFirst(), getArgument(1, SqlType::isNumeric));
  }

  private Expression resolveArithmetic(ScalarFunction function) {
    requireCount(2, 2);
    SqlType left = getType(getType(0).kind() == Kind.NULL ? 1 : 0);
    SqlType right = getType(getType(1).kind() == Kind.NULL ? 0 : 1);
    boolean hasDouble = left.equals(SqlType.DOUBLE) || right.equals(SqlType.DOUBLE);
    require(
        left.isNumeric() && right.isNumeric() && !(hasDouble && function == ScalarFunction.MOD));
    return hasDouble
        ? new Call(function, castToCommonType(arguments), SqlType.DOUBLE)
        : new Call(function, arguments, TypeRules.getArithmeticType(function, left, right));
  }

  private Expression resolveRound() {
    requireCount(1, 2);
    Expression value = getArgument(0, SqlType::isNumeric);
    Expression digits = arguments.size() == 1 ? createInteger(0) : getArgument(1, SqlType.INT);
    SqlType type =
        digits instanceof Literal(String text, _) && text != null
            ? TypeRules.getRoundedType(value.type(), Long.parseLong(text))
            : value.type();
    return createCall(ScalarFunction.ROUND, type, value, digits);
  }

  private Expression resolveFloor() {
    if (arguments.size() == 2) {
      return createCall(ScalarFunction.FLOOR_TIME, getType(0), getField(1, true), getTime(0));
    }
    SqlType type = getArgument(0, SqlType::isNumeric).type();
    return new Call(
        ScalarFunction.FLOOR,
        arguments,
        type.kind() == Kind.DECIMAL ? SqlType.ofDecimal(type.precision(), 0) : type);
  }

  private Expression resolveLike() {
    if (arguments.size() == 2) {
      return resolveFixed(ScalarFunction.LIKE, BOOLEAN, STRING, STRING);
    }
    String escape = getLiteralText(2, "the escape character");
    var _ = new LikePattern(findLiteralText(1).orElse(""), escape);
    return resolveFixed(ScalarFunction.LIKE_ESCAPE, BOOLEAN, STRING, STRING, STRING);
  }

  private Expression resolveRegexpExtract() {
    requireCount(2, 3);
    findLiteralText(1).ifPresent(RegexpExtraction::parsePattern);
    return createCall(
        ScalarFunction.REGEXP_EXTRACT,
        STRING,
        getArgument(0, STRING),
        getArgument(1, STRING),
        arguments.size() == 2 ? createInteger(0) : getArgument(2, SqlType.INT));
  }

  private Expression resolveTimestampDiff() {
    SqlType type =
        TypeRules.findCommonType(
            List.of(SqlType.ofTimestamp(Kind.TIMESTAMP, 0), getTime(1).type(), getTime(2).type()));
    return createCall(
        ScalarFunction.TIMESTAMPDIFF,
        SqlType.INT,
        getField(0, true),
        castTo(getTime(1), type),
        castTo(getTime(2), type));
  }

  private Expression resolveDateFormat() {
    requireCount(2, 2);
    findLiteralText(1).ifPresent(TimeFunctions::parsePattern);
    Expression time =
        getType(0).isTimestamp()
            ? arguments.getFirst()
            : castTo(
                getArgument(0, type -> type.equals(STRING) || type.equals(SqlType.DATE)),
                SqlType.ofTimestamp(Kind.TIMESTAMP, 9));
    return createCall(ScalarFunction.DATE_FORMAT, STRING, time, getArgument(1, STRING));
  }

  private Expression resolveToTimestamp() {
    if (arguments.size() == 3) {
      findLiteralText(1).ifPresent(TimeFunctions::parsePattern);
      StoredZone zone = StoredZone.of(ZoneId.of(getLiteralText(2, "the time zone")));
      return createCall(
          ScalarFunction.TO_TIMESTAMP_LTZ,
          MILLISECOND_INSTANT,
          getArgument(0, STRING),
          getArgument(1, STRING),
          arguments.getLast(),
          createString(zone.serializedRules()));
    }
    requireCount(1, 2);
    boolean hasDefault = arguments.size() == 1;
    Expression form;
    if (getType(0).isNumeric()) {
      form = hasDefault ? createInteger(3) : getArgument(1, SqlType.INT);
      if (!hasDefault && !List.of("0", "3").contains(findLiteralText(1).orElse("3"))) {
        throw new TypingException("the precision must be 0 for seconds, or 3 for milliseconds");
      }
    } else if (hasDefault) {
      return castTo(getArgument(0, STRING), MILLISECOND_INSTANT);
    } else {
      require(getType(0).equals(STRING));
      findLiteralText(1).ifPresent(TimeFunctions::parsePattern);
      form = getArgument(1, STRING);
    }
    return createCall(
        ScalarFunction.TO_TIMESTAMP_LTZ, MILLISECOND_INSTANT, arguments.getFirst(), form);
  }

  private Expression resolveRow() {
    requireCount(1, Integer.MAX_VALUE);
    List<Column> fields =
        streamIndexes().mapToObj(index -> new Column("EXPR$" + index, getType(index))).toList();
    return new Call(ScalarFunction.ROW, arguments, SqlType.ofRow(fields));
  }

  private Expression resolveDot() {
    String field = getLiteralText(1, "a field's name");
    int index = Column.listNames(getType(0).fields()).indexOf(field);
    if (getType(0).kind() != Kind.ROW || index < 0) {
      throw new TypingException(getType(0) + " has no field '" + field + "'");
    }
    return resolveField(arguments.getFirst(), index);
  }

  private Expression resolveFixed(ScalarFunction function, SqlType type, SqlType... parameters) {
    requireCount(parameters.length, parameters.length);
    return new Call(
        function,
        streamIndexes().mapToObj(index -> getArgument(index, parameters[index])).toList(),
        type);
  }

  private Expression resolveUniform(ScalarFunction function, SqlType type) {
    requireCount(1, Integer.MAX_VALUE);
    return new Call(
        function, streamIndexes().mapToObj(index -> getArgument(index, type)).toList(), type);
  }

  private static List<Expression> castToCommonType(List<Expression> values) {
    SqlType type = TypeRules.findCommonType(values.stream().map(Expression::type).toList());
    return values.stream().map(value -> castTo(value, type)).toList();
  }

  /** Any integer passes for an INT, and NULL for any type. */
  private Expression getArgument(int index, SqlType type) {
    return Expressions.widenTo(
        getArgument(
            index,
            actual ->
                actual.equals(type)
                    || actual.kind() == Kind.NULL
                    || (actual.isInteger() && type.isInteger())),
        type);
  }

  private Expression getArgument(int index, Predicate<SqlType> isAccepted) {
    require(isAccepted.test(getType(index)));
    return arguments.get(index);
  }

  private Expression getTime(int index) {
    return getArgument(index, SqlType::isDateOrTimestamp);
  }

  private Expression getArray() {
    return getArgument(0, type -> type.kind() == Kind.ARRAY);
  }

  private Expression getField(int index, boolean mustBeUnit) {
    String field = getLiteralText(index, "a time unit");
    if (Arrays.stream(TimeField.values())
        .noneMatch(each -> each.name().equals(field) && (each.isUnit() || !mustBeUnit))) {
      throw new TypingException(name + " does not take the unit " + field);
    }
    return arguments.get(index);
  }

  private String getLiteralText(int index, String subject) {
    return findLiteralText(index)
        .orElseThrow(() -> new TypingException(subject + " must be a literal"));
  }

  private Optional<String> findLiteralText(int index) {
    return arguments.get(index) instanceof Literal literal
        ? Optional.ofNullable(literal.text())
        : Optional.empty();
  }

  private boolean isRowConstructor(int index) {
    return arguments.get(index) instanceof Call call && call.function() == ScalarFunction.ROW;
  }

  private SqlType getType(int index) {
    require(index < arguments.size());
    return arguments.get(index).type();
  }

  private List<SqlType> listTypes() {
    return arguments.stream().map(Expression::type).toList();
  }

  private IntStream streamIndexes() {
    return IntStream.range(0, arguments.size());
  }

  private void requireCount(int min, int max) {
    require(arguments.size() >= min && arguments.size() <= max);
  }

  private void require(boolean condition) {
    if (!condition) {
      throw new TypingException(
          listTypes().stream()
              .map(SqlType::toString)
              .collect(Collectors.joining(", ", name + " does not take the arguments (", ")")));
    }
  }
}
