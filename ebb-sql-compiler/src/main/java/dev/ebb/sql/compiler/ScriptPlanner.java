package dev.ebb.sql.compiler;

import dev.ebb.sql.compiler.calcite.QueryPlanner;
import dev.ebb.sql.compiler.logical.Logical;
import dev.ebb.sql.compiler.logical.RelationBuilder;
import dev.ebb.sql.compiler.script.Hashes;
import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.script.ScriptLimits;
import dev.ebb.sql.compiler.script.ScriptParser;
import dev.ebb.sql.compiler.script.Statement;
import dev.ebb.sql.compiler.script.Token;
import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.compiler.typing.TypeRules;
import dev.ebb.sql.compiler.typing.TypingException;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.OutputTable;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.StoredZone;
import dev.ebb.sql.plan.TopicFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans a script's statements in order. */
final class ScriptPlanner {
  /** A statement whose stages have no names yet, and the position of its target. */
  record PlannedInsert(Insert insert, int offset) {}

  private final QueryPlanner planner = new QueryPlanner();
  private final Map<String, QueryPlanner.Query> catalog = new HashMap<>();
  private final Map<String, Statement.CreateTable> tables = new HashMap<>();

  /** Each covers a definition, and those that it uses. */
  private final Map<String, String> textHashes = new HashMap<>();

  private final List<PlannedInsert> inserts = new ArrayList<>();
  private ZoneId zone = ZoneId.of("UTC");

  private ScriptPlanner() {}

  static List<PlannedInsert> planScript(String script) {
    var planner = new ScriptPlanner();
    ScriptParser.parseScript(script).forEach(planner::addStatement);
    if (planner.inserts.isEmpty()) {
      throw new ScriptException(0, "the script has no INSERT INTO");
    }
    planner.checkTopics();
    return planner.inserts;
  }

  private void addStatement(Statement statement) {
    switch (statement) {
      case Statement.SetZone setting -> zone = setting.zone();
      case Statement.InsertInto insert -> addInsert(insert);
      case Statement.Definition definition -> addDefinition(definition);
    }
  }

  private void addDefinition(Statement.Definition definition) {
    String name = definition.name().getValue();
    if (catalog.containsKey(name)) {
      if (definition.isSkippedIfPresent()) {
        return;
      }
      throw definition.name().createError("'" + name + "' is defined twice");
    }
    QueryPlanner.Query query =
        switch (definition) {
          case Statement.CreateTable table -> planTable(table);
          case Statement.CreateView view -> planView(view);
        };
    textHashes.put(name, hashText(definition.tokens(), query.usedNames()));
    catalog.put(name, query);
  }

  private QueryPlanner.Query planTable(Statement.CreateTable table) {
    tables.put(table.name().getValue(), table);
    QueryPlanner.Query query = QueryPlanner.Query.ofTable(table.table());
    boolean hasComputedColumns = table.selectList().size() >= 2 * table.table().columns().size();
    if (hasComputedColumns) {
      query = planSelectList(table.selectList(), table.name(), query);
    }
    Statement.Watermark watermark = table.watermark();
    if (watermark != null) {
      for (List<Token> time : List.of(List.of(watermark.column()), watermark.expression())) {
        SqlType type = planSelectList(time, table.name(), query).operator().listTypes().getFirst();
        if (!type.isTimestamp()) {
          throw time.getFirst().createError("a watermark needs a timestamp, but this is " + type);
        }
      }
    }
    return query;
  }

  private QueryPlanner.Query planSelectList(List<Token> list, Token name, QueryPlanner.Query from) {
    int endOffset = list.getLast().getEndOffset() + 1;
    var tokens = new ArrayList<Token>();
    tokens.add(new Token(Token.Kind.WORD, "SELECT ", list.getFirst().offset()));
    tokens.addAll(list);
    tokens.add(new Token(Token.Kind.WORD, " FROM ", endOffset));
    tokens.add(Token.ofName(name.getValue(), endOffset));
    tokens.add(new Token(Token.Kind.END, "", endOffset));
    QueryPlanner.Query query = planner.planQuery(tokens, Map.of(name.getValue(), from));
    if (!query.operator().equals(from.operator())
        && !(query.operator() instanceof Logical.Project(var input, _)
            && input.equals(from.operator()))) {
      throw list.getFirst().createError("a table's expressions can read only their own row");
    }
    return query;
  }

  private QueryPlanner.Query planView(Statement.CreateView view) {
    QueryPlanner.Query query = planner.planQuery(view.query(), catalog);
    List<String> names = query.columnNames();
    if (!view.columns().isEmpty()) {
      checkColumnCount(view.name(), view.columns().size(), query);
      names = view.columns().stream().map(Token::getValue).toList();
    }
    if (Set.copyOf(names).size() < names.size()) {
      throw view.name().createError("the view's columns need distinct names, but are " + names);
    }
    return new QueryPlanner.Query(query.operator(), names, query.termCount(), query.usedNames());
  }

  private void addInsert(Statement.InsertInto statement) {
    Token target = statement.target();
    Statement.CreateTable definition = tables.get(target.getValue());
    if (definition == null) {
      throw target.createError("no CREATE TABLE '" + target.getValue() + "' precedes this INSERT");
    }
    InputTable table = definition.table();
    QueryPlanner.Query query = planner.planQuery(statement.query(), catalog);
    var builder = new RelationBuilder();
    Relation relation =
        builder.buildRelation(
            new Logical.Project(query.operator(), assignColumns(statement, table, query)));
    checkRelation(relation, table, target);
    List<String> key = table.format() == TopicFormat.UPSERT_JSON ? table.primaryKey() : List.of();
    var output =
        new OutputTable(
            table.topic(),
            table.format(),
            table.columns(),
            key.stream().map(Column.listNames(table.columns())::indexOf).toList());
    var usedNames = new TreeSet<>(query.usedNames());
    usedNames.add(target.getValue());
    String textHash = Hashes.hashText(hashText(statement.tokens(), usedNames) + zone.getId());
    inserts.add(
        new PlannedInsert(
            new Insert(
                "",
                textHash,
                StoredZone.of(zone),
                output,
                relation,
                builder.describeStoredColumns()),
            target.offset()));
  }

  /** Returns the value of each column of {@code table}, over the columns of {@code query}. */
  private static List<Expression> assignColumns(
      Statement.InsertInto statement, InputTable table, QueryPlanner.Query query) {
    List<String> names = Column.listNames(table.columns());
    for (Token column : statement.columns()) {
      if (!names.contains(column.getValue())) {
        throw column.createError("column '" + column.getValue() + "' is unknown or computed");
      }
    }
    if (!statement.columns().isEmpty()) {
      names = statement.columns().stream().map(Token::getValue).toList();
    }
    checkColumnCount(statement.target(), names.size(), query);
    List<Expression> results = query.operator().listReferences();
    var values = new ArrayList<Expression>();
    for (Column column : table.columns()) {
      int index = names.indexOf(column.name());
      Expression value =
          index < 0 ? new Expression.Literal(null, SqlType.NULL) : results.get(index);
      try {
        values.add(assignColumn(value, column, table.requiredColumns().contains(column.name())));
      } catch (TypingException e) {
        throw statement.target().createError(String.valueOf(e.getMessage()));
      }
    }
    return values;
  }

  private static Expression assignColumn(Expression value, Column column, boolean isRequired) {
    Expressions.requireValues(value.type());
    if (!TypeRules.isAssignable(value.type(), column.type())) {
      throw new TypingException(
          "column '%s' is %s, but the query gives %s; add a CAST"
              .formatted(column.name(), column.type(), value.type()));
    }
    Expression converted = Expressions.widenTo(value, column.type());
    return isRequired
        ? Expressions.createCall(
            ScalarFunction.REQUIRE_NOT_NULL,
            converted.type(),
            converted,
            Expressions.createString(column.name()))
        : converted;
  }

  private static void checkRelation(Relation relation, InputTable table, Token target) {
    if (relation.streamParts().count() > ScriptLimits.MAX_STATEMENT_OPERATORS) {
      throw target.createError(
          "the statement has more operators than the limit of "
              + ScriptLimits.MAX_STATEMENT_OPERATORS);
    }
    if (table.format() == TopicFormat.JSON && !relation.isAppendOnly()) {
      throw target.createError(
          "the query updates its rows, but the format 'json' can only insert; use 'upsert-kafka'"
              + " or 'debezium-json'");
    }
    for (InputTable input : listInputs(relation)) {
      if (input.format() == TopicFormat.DEBEZIUM_JSON && input.primaryKey().isEmpty()) {
        throw target.createError(
            "the query reads topic '%s' as 'debezium-json', which needs a PRIMARY KEY (...) NOT ENFORCED"
                .formatted(input.topic()));
      }
    }
  }

  private static void checkColumnCount(Token name, int expectedCount, QueryPlanner.Query query) {
    if (query.columnNames().size() != expectedCount) {
      throw name.createError(
          "'%s' takes %d columns, but the query has %d"
              .formatted(name.getValue(), expectedCount, query.columnNames().size()));
    }
  }

  /** A topic is either an input, or the output of one statement. */
  private void checkTopics() {
    var inputTopics = new HashSet<String>();
    inserts.forEach(
        each -> listInputs(each.insert.query()).forEach(table -> inputTopics.add(table.topic())));
    var outputTopics = new HashSet<String>();
    for (PlannedInsert planned : inserts) {
      OutputTable output = planned.insert.output();
      for (String topic : List.of(output.topic(), output.getErrorTopic())) {
        if (inputTopics.contains(topic)) {
          throw new ScriptException(
              planned.offset,
              "topic '" + topic + "' is both read and written; read a view of its query instead");
        }
        if (!outputTopics.add(topic)) {
          throw new ScriptException(
              planned.offset,
              "two statements write topic '" + topic + "'; merge them with UNION ALL");
        }
      }
    }
  }

  private static List<InputTable> listInputs(Relation relation) {
    return relation.listScans().stream().map(Relation.Scan::table).toList();
  }

  private String hashText(List<Token> tokens, Set<String> usedNames) {
    return Hashes.hashText(
        Stream.concat(
                tokens.stream().map(Token::text),
                usedNames.stream().map(name -> textHashes.getOrDefault(name, "")))
            .collect(Collectors.joining(" ")));
  }
}
