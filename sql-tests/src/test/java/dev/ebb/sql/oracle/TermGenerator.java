package dev.ebb.sql.oracle;

import static dev.ebb.sql.oracle.Term.ofCall;
import static dev.ebb.sql.oracle.Term.ofCheckedCall;
import static dev.ebb.sql.plan.SqlType.BOOLEAN;
import static dev.ebb.sql.plan.SqlType.STRING;

import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates expressions over {@code columns}, with at most {@code depth} levels of calls. */
record TermGenerator(Choices choices, Conversions conversions, List<Term> columns, int depth) {
  /** Repeats {@code factory} until its term cannot fail, unless it {@code mayFail}. */
  static Term retryUnless(boolean mayFail, Supplier<Term> factory) {
    return Stream.generate(factory).filter(term -> mayFail || !term.canFail()).findFirst().get();
  }

  Term createAny() {
    boolean followsColumn = !columns.isEmpty() && choices.chooseWithPercent(60);
    return createTerm(
        followsColumn
            ? Domain.of(choices.chooseFrom(columns).type())
            : choices.chooseFrom(List.of(Domain.values())));
  }

  Term createTerm(Domain domain) {
    if (depth == 0 || choices.chooseWithPercent(20)) {
      return createLeaf(domain);
    }
    var operands = new TermGenerator(choices, conversions, columns, depth - 1);
    return choices.chooseWithPercent(20)
        ? operands.createConditional(domain)
        : choices.chooseFrom(operands.listCalls(domain)).get();
  }

  Term createFrom(List<Domain> domains) {
    return createTerm(choices.chooseFrom(domains));
  }

  Term createLeaf(Domain domain) {
    List<Term> matching =
        columns.stream().filter(each -> Domain.of(each.type()) == domain).toList();
    return matching.isEmpty() || choices.chooseWithPercent(15)
        ? createLiteral(choices.chooseFrom(domain.types))
        : choices.chooseFrom(matching);
  }

  /** Returns the two terms with one type in PostgreSQL, as Ebb compares them. */
  static Term[] alignTypes(Term left, Term right) {
    boolean hasDouble = left.type().kind() == Kind.DOUBLE || right.type().kind() == Kind.DOUBLE;
    String cast = hasDouble ? "::float8" : left.type().isNumeric() ? "::numeric" : "";
    return Stream.of(left, right)
        .map(term -> ofCall("{0}", "({0})" + cast, term.type(), term))
        .toArray(Term[]::new);
  }

  private Term createLiteral(SqlType type) {
    Domain domain = Domain.of(type);
    if (type.isNested() || choices.chooseWithPercent(10)) {
      return new Term(
          "CAST(NULL AS " + type + ")", "NULL::" + domain.postgresType, Term.NEVER, type);
    }
    String text = Domain.chooseText(type, choices);
    String quoted = "'" + text.replace("'", "''") + "'";
    String postgres = quoted + "::" + domain.postgresType;
    return switch (domain) {
      case BOOLEAN -> new Term(text, postgres, Term.NEVER, type);
      case STRING -> new Term(quoted, postgres, Term.NEVER, type);
      case DOUBLE ->
          new Term(
              "(" + text + (text.contains("E") ? ")" : "E0)"),
              "(" + postgres + " + 0)",
              Term.NEVER,
              type);
      case DATE -> new Term("DATE " + quoted, postgres, Term.NEVER, type);
      case DECIMAL ->
          choices.chooseWithPercent(50)
              ? new Term("0.908", "0.908", Term.NEVER, SqlType.ofDecimal(4, 3))
              : new Term(
                  "CAST(%s AS %s)".formatted(quoted, type),
                  "round(%s, %d)".formatted(postgres, type.scale()),
                  Term.NEVER,
                  type);
      case INTEGER ->
          new Term(
              type.equals(SqlType.INT) ? "(" + text + ")" : "CAST(%s AS %s)".formatted(text, type),
              postgres,
              Term.NEVER,
              type);
      case TIMESTAMP ->
          new Term("CAST(TIMESTAMP %s AS %s)".formatted(quoted, type), postgres, Term.NEVER, type);
      default -> {
        long millis = Instant.parse(text.replace(' ', 'T') + "Z").toEpochMilli();
        yield new Term("TO_TIMESTAMP_LTZ(" + millis + ", 3)", postgres, Term.NEVER, type);
      }
    };
  }

  private List<Supplier<Term>> listCalls(Domain domain) {
    var times = new TimeTermGenerator(this);
    return switch (domain) {
      case BOOLEAN ->
          List.of(
              this::createComparison,
              this::createComparison,
              this::createConnective,
              this::createTest,
              this::createMembership,
              this::createLike,
              () -> createCast(domain, Domain.STRING, Domain.INTEGER));
      case INTEGER ->
          List.of(
              () -> createArithmetic(domain),
              () -> createArithmetic(domain),
              () -> createNumericCall(domain),
              () ->
                  createCast(
                      domain, Domain.STRING, Domain.BOOLEAN, domain, Domain.DECIMAL, Domain.DOUBLE),
              this::createIntegerCall,
              times::createExtract,
              times::createDifference);
      case DECIMAL, DOUBLE ->
          List.of(
              () -> createArithmetic(domain),
              () -> createArithmetic(domain),
              () -> createNumericCall(domain),
              () ->
                  createCast(domain, Domain.STRING, Domain.INTEGER, Domain.DECIMAL, Domain.DOUBLE));
      case STRING ->
          List.of(
              this::createStringCall,
              this::createStringCall,
              this::createStringCall,
              times::createFormat,
              () ->
                  createCast(
                      domain,
                      Domain.BOOLEAN,
                      Domain.INTEGER,
                      Domain.DECIMAL,
                      choices.chooseFrom(Domain.TIMES)));
      case DATE, TIMESTAMP, INSTANT ->
          List.of(
              () -> times.createShift(domain),
              () -> times.createFloor(domain),
              () -> domain == Domain.INSTANT ? times.createFromEpoch() : times.createShift(domain),
              () -> createCast(domain, Domain.STRING, choices.chooseFrom(Domain.TIMES)));
      case PAIR ->
          List.of(
              () -> createElement(Domain.PAIRS),
              () ->
                  ofCall(
                      "CAST(ROW({0}, {1}) AS " + domain.types.getFirst() + ")",
                      "ROW({0}, {1})::pair",
                      domain.types.getFirst(),
                      createInt(),
                      createTerm(Domain.STRING)));
      case INTEGERS ->
          List.of(
              () ->
                  ofCall(
                      "ARRAY[{0}, {1}]",
                      "ARRAY[{0}, {1}]", domain.types.getFirst(), createInt(), createInt()));
      case PAIRS ->
          List.of(
              () ->
                  ofCall(
                      "ARRAY[{0}]",
                      "ARRAY[{0}]", domain.types.getFirst(), createTerm(Domain.PAIR)));
    };
  }

  private Term createConditional(Domain domain) {
    Term first = createTerm(domain);
    Term second = createTerm(domain);
    SqlType type = ExpectedTypes.getCommonType(first.type(), second.type());
    Term left = conversions.widenTo(first, type);
    Term right = conversions.widenTo(second, type);
    return switch (choices.chooseInt(0, 2)) {
      case 0 -> ofCall("NULLIF({0}, {1})", "NULLIF({0}, {1})", first.type(), first, second);
      case 1 ->
          ofCall("COALESCE({0}, {1})", "COALESCE({0}, {1})", type, left, right)
              .withFailure(
                  Term.joinFailures(
                      Stream.of(
                          left.failure(),
                          guardFailure("num_nulls(" + left.postgres() + ") = 1", right))));
      default -> {
        Term condition = createTerm(Domain.BOOLEAN);
        String format = "CASE WHEN {0} THEN {1} ELSE {2} END";
        yield ofCall(format, format, type, condition, left, right)
            .withFailure(
                Term.joinFailures(
                    Stream.of(
                        condition.failure(),
                        guardFailure("(" + condition.postgres() + ") IS TRUE", left),
                        guardFailure("(" + condition.postgres() + ") IS NOT TRUE", right))));
      }
    };
  }

  static String guardFailure(String condition, Term term) {
    return term.canFail() ? "(" + condition + " AND " + term.failure() + ")" : Term.NEVER;
  }

  private Term createComparison() {
    Domain domain =
        columns.isEmpty() ? Domain.INTEGER : Domain.of(choices.chooseFrom(columns).type());
    String operator =
        Domain.SCALARS.contains(domain) && choices.chooseWithPercent(60)
            ? choices.chooseText("<", "<=", ">", ">=")
            : choices.chooseText("=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM");
    String format = "({0} " + operator + " {1})";
    Term right = Domain.NUMBERS.contains(domain) ? createFrom(Domain.NUMBERS) : createTerm(domain);
    return ofCall(format, format, BOOLEAN, alignTypes(createTerm(domain), right));
  }

  /** An operand that decides the result hides the failure of the other. */
  private Term createConnective() {
    boolean isAnd = choices.chooseWithPercent(50);
    String format = isAnd ? "({0} AND {1})" : "({0} OR {1})";
    Term left = createTerm(Domain.BOOLEAN);
    Term right = createTerm(Domain.BOOLEAN);
    Term call = ofCall(format, format, BOOLEAN, left, right);
    String test = isAnd ? "IS FALSE" : "IS TRUE";
    return call.withFailure(
        guardFailure(
            "NOT " + left.formatSuccess(test) + " AND NOT " + right.formatSuccess(test), call));
  }

  private Term createTest() {
    if (choices.chooseWithPercent(50)) {
      boolean isNegated = choices.chooseWithPercent(50);
      return ofCall(
          isNegated ? "({0} IS NOT NULL)" : "({0} IS NULL)",
          "(num_nulls({0}) = " + (isNegated ? "0)" : "1)"),
          BOOLEAN,
          createAny());
    }
    String format =
        choices.chooseText(
            "(NOT {0})",
            "({0} IS TRUE)", "({0} IS NOT TRUE)", "({0} IS FALSE)", "({0} IS NOT FALSE)");
    return ofCall(format, format, BOOLEAN, createTerm(Domain.BOOLEAN));
  }

  private Term createMembership() {
    Domain domain = choices.chooseFrom(Domain.SCALARS);
    String format =
        "({0} "
            + choices.chooseText("", "NOT ")
            + choices.chooseText("IN ({1}, {2}))", "BETWEEN {1} AND {2})");
    return ofCall(
        format, format, BOOLEAN, createTerm(domain), createLeaf(domain), createLeaf(domain));
  }

  private Term createLike() {
    String operator = choices.chooseText(" LIKE ", " NOT LIKE ");
    Term text = createTerm(Domain.STRING);
    if (choices.chooseWithPercent(30)) {
      String format =
          "({0}" + operator + choices.chooseText("'!%!_'", "'%!!'", "'a%'") + " ESCAPE '!')";
      return ofCall(format, format, BOOLEAN, text);
    }
    String pattern = choices.chooseText("{1}", "'a%'", "'%b'", "'_'", "'a_b'", "'%_%_'", "'%\\%'");
    return ofCall(
        "({0}" + operator + pattern + ")",
        "({0}" + operator + pattern + " ESCAPE '')",
        BOOLEAN,
        text,
        createLeaf(Domain.STRING));
  }

  private Term createArithmetic(Domain domain) {
    Term own = createTerm(domain);
    Term other =
        createFrom(Domain.NUMBERS.stream().filter(each -> each.compareTo(domain) <= 0).toList());
    Term[] operands = choices.chooseSubset(List.of(own, other), 2, 2).toArray(Term[]::new);
    String operator = choices.chooseText("+", "-", "*", "/", "%");
    if (operator.equals("%") && domain == Domain.DOUBLE) {
      return own;
    }
    SqlType type =
        ExpectedTypes.getArithmeticType(operator, operands[0].type(), operands[1].type());
    if (Domain.of(type) != domain) {
      return own;
    }
    String postgres =
        domain == Domain.DOUBLE
            ? "apply_to_doubles('" + operator + "', ({0})::float8, ({1})::float8)"
            : Conversions.fitNumber(
                switch (operator) {
                  case "/" -> "divide_exactly({0}, {1})";
                  case "%" -> "mod(({0})::numeric, nullif({1}, 0))";
                  default -> "({0})::numeric " + operator + " {1}";
                },
                type);
    boolean isNamed = operator.equals("%") && choices.chooseWithPercent(50);
    return ofCheckedCall(
        isNamed ? "MOD({0}, {1})" : "({0} " + operator + " {1})", postgres, type, operands);
  }

  private Term createNumericCall(Domain domain) {
    Term value = createTerm(domain);
    SqlType type = value.type();
    String number = domain == Domain.DOUBLE ? "({0})::text::numeric" : "({0})::numeric";
    return switch (choices.chooseInt(0, 3)) {
      case 0 -> ofCheckedCall("(- {0})", Conversions.fitNumber("-" + number, type), type, value);
      case 1 ->
          ofCheckedCall(
              "ABS({0})", Conversions.fitNumber("abs(" + number + ")", type), type, value);
      case 2 ->
          ofCall(
              "FLOOR({0})",
              "floor(" + number + ")::" + domain.postgresType,
              domain == Domain.DECIMAL ? SqlType.ofDecimal(type.precision(), 0) : type,
              value);
      default -> {
        int digitCount = choices.chooseInt(-2, 3);
        SqlType rounded = ExpectedTypes.getRoundedType(type, digitCount);
        yield ofCheckedCall(
            digitCount == 0 ? "ROUND({0})" : "ROUND({0}, " + digitCount + ")",
            Conversions.fitNumber("round(%s, %d)".formatted(number, digitCount), rounded),
            rounded,
            value);
      }
    };
  }

  private Term createCast(Domain domain, Domain... sources) {
    Domain source = choices.chooseFrom(List.of(sources));
    // A computed string could be a time in a form that only one of the systems reads.
    boolean needsLeaf = source == Domain.STRING && Domain.TIMES.contains(domain);
    Term value = needsLeaf ? createLeaf(source) : createTerm(source);
    SqlType type = choices.chooseFrom(domain.types);
    String postgres = conversions.formatCast(value.type(), type);
    return choices.chooseWithPercent(50)
        ? ofCall("TRY_CAST({0} AS " + type + ")", postgres, type, value)
        : ofCheckedCall("CAST({0} AS " + type + ")", postgres, type, value);
  }

  private Term createIntegerCall() {
    return switch (choices.chooseInt(0, 3)) {
      case 0 ->
          ofCall(
              "CHAR_LENGTH({0})",
              "char_length({0})::bigint", SqlType.INT, createTerm(Domain.STRING));
      case 1 ->
          ofCall(
              "CARDINALITY({0})",
              "cardinality({0})::bigint",
              SqlType.INT,
              createFrom(List.of(Domain.INTEGERS, Domain.PAIRS)));
      case 2 -> createElement(Domain.INTEGERS);
      default -> createField("x", SqlType.INT);
    };
  }

  private Term createStringCall() {
    Term text = createTerm(Domain.STRING);
    return switch (choices.chooseInt(0, 9)) {
      case 0 -> {
        String format = choices.chooseText("UPPER({0})", "LOWER({0})", "TRIM({0})");
        yield ofCall(format, format, STRING, text);
      }
      case 1 -> {
        String format =
            choices.chooseText(
                "TRIM(BOTH {1} FROM {0})",
                "TRIM(LEADING {1} FROM {0})",
                "TRIM(TRAILING {1} FROM {0})",
                "REPLACE({0}, {1}, '😀')",
                "({0} || {1})",
                "CONCAT_WS({1}, {0}, 'z')",
                "CONCAT_WS('-', {0}, {1})");
        yield ofCall(format, format, STRING, text, createTerm(Domain.STRING));
      }
      case 2 ->
          ofCall(
              "CONCAT({0}, '+', {1})",
              "({0} || '+' || {1})", STRING, text, createTerm(Domain.STRING));
      case 3 ->
          ofCall("SUBSTRING({0}, {1})", "get_substring({0}, {1}, 1e6)", STRING, text, createInt());
      case 4 ->
          ofCall(
              choices.chooseText("SUBSTRING({0}, {1}, {2})", "SUBSTRING({0} FROM {1} FOR {2})"),
              "get_substring({0}, {1}, {2})",
              STRING,
              text,
              createInt(),
              createInt());
      case 5 -> {
        String separator = choices.chooseText("','", "'a'", "'😀'", "'2-'");
        yield ofCall(
            "SPLIT_INDEX({0}, " + separator + ", {1})",
            "get_element(string_to_array({0}, " + separator + "), {1} + 1::numeric)",
            STRING,
            text,
            createInt());
      }
      case 6 -> {
        String pattern = choices.chooseText("([a-z])(,b)?", "([0-9]+)-([0-9]+)", "^a(.)");
        int group = choices.chooseInt(0, 3);
        yield ofCall(
            "REGEXP_EXTRACT({0}, '%s', %d)".formatted(pattern, group),
            "(regexp_match({0}, '(%s)'))[%d]".formatted(pattern, group + 1),
            STRING,
            text);
      }
      case 7 -> ofCall("CAST({0} AS VARCHAR(2))", "left({0}, 2)", STRING, text);
      case 8 -> ofCall("CAST({0} AS CHAR(3))", "rpad({0}, 3)", STRING, text);
      default -> createField("y", STRING);
    };
  }

  private Term createField(String name, SqlType type) {
    Term pair = createLeaf(Domain.PAIR);
    // Flink takes a field only from a name or from an array's element.
    return ofCall(
        "{0}." + name,
        "({0})." + name,
        type,
        columns.contains(pair) ? pair : createElement(Domain.PAIRS));
  }

  private Term createElement(Domain arrays) {
    Term array = createTerm(arrays);
    return ofCall(
        "({0})[{1}]", "get_element({0}, {1})", array.type().getElementType(), array, createInt());
  }

  Term createInt() {
    Term value = createTerm(Domain.INTEGER);
    return value.type().equals(SqlType.INT)
        ? value
        : ofCall("TRY_CAST({0} AS INT)", "fit_integer({0}, 32)", SqlType.INT, value);
  }
}
