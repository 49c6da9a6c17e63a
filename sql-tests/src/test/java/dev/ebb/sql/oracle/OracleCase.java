package dev.ebb.sql.oracle;

import dev.ebb.sql.compiler.ScriptCompiler;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.TopicFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** All that one seed determines: a script, and the changes of its inputs, in steps. */
record OracleCase(
    long seed,
    String script,
    List<SourceTable> tables,
    List<Output> outputs,
    List<List<SourceTable.Change>> steps,
    int shardCount) {
  /** One statement. */
  record Output(
      String topic,
      TopicFormat format,
      List<Integer> primaryKey,
      boolean requiresFirstColumn,
      Query query) {
    String getErrorTopic() {
      return topic + "-errors";
    }
  }

  static OracleCase generate(long seed) {
    var choices = new Choices(seed);
    String zone = choices.chooseText("UTC", "Europe/Berlin", "Asia/Kolkata");
    List<SourceTable> tables =
        List.of(
            SourceTable.create(SourceTable.ORDERED_NAME, TopicFormat.JSON, choices),
            SourceTable.create("events", TopicFormat.JSON, choices),
            SourceTable.create("upserts", TopicFormat.UPSERT_JSON, choices),
            SourceTable.create("changes", TopicFormat.DEBEZIUM_JSON, choices));
    var generator = new QueryGenerator(choices, new Conversions(zone), tables);
    var outputs = new ArrayList<Output>();
    for (int count = choices.chooseInt(1, 2); outputs.size() < count; ) {
      Query query = generator.createQuery(choices.chooseInt(0, 3), /* isFullyUsed= */ true);
      outputs.add(createOutput("out" + outputs.size(), query, choices));
    }
    var script = new StringBuilder("SET 'table.local-time-zone' = '" + zone + "';\n");
    tables.forEach(table -> script.append(table.formatEbb()));
    script.append(generator.formatViews());
    outputs.forEach(output -> script.append(formatInsert(output)));
    String queries = generator.formatViews() + outputs;
    List<SourceTable> used =
        tables.stream().filter(table -> queries.contains(" " + table.name() + " AS t")).toList();
    return new OracleCase(
        seed,
        seed % 4 == 3 ? lowerKeywords(script.toString()) : script.toString(),
        used,
        outputs,
        choices.createList(8, 8, () -> createStep(used, choices)),
        choices.chooseInt(1, 4));
  }

  byte[] compilePlan() {
    return new ScriptCompiler().compileScript("seed-" + seed + ".sql", script, null, 1).plan();
  }

  private static String lowerKeywords(String script) {
    return Pattern.compile("('[^']*')|\\w+")
        .matcher(script)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) != null
                        ? match.group()
                        : match.group().toLowerCase(Locale.ROOT)));
  }

  /** Some changes occur twice, as after a producer's retry without idempotence. */
  private static List<SourceTable.Change> createStep(List<SourceTable> tables, Choices choices) {
    var changes = new ArrayList<SourceTable.Change>();
    for (SourceTable table : tables) {
      changes.addAll(
          choices.createList(0, table.keyCount() == 0 ? 2 : 5, () -> table.createChange(choices)));
    }
    changes.addAll(choices.chooseSubset(changes, 0, 1));
    return choices.chooseSubset(changes, changes.size(), changes.size());
  }

  private static Output createOutput(String topic, Query query, Choices choices) {
    var formats = new ArrayList<>(List.of(TopicFormat.values()));
    formats.removeIf(format -> format == TopicFormat.JSON && !query.isAppendOnly());
    TopicFormat format = choices.chooseFrom(formats);
    List<Integer> key =
        query.uniqueKey().isEmpty() || choices.chooseWithPercent(25)
            ? choices.chooseSubset(IntStream.range(0, query.types().size()).boxed().toList(), 1, 4)
            : query.uniqueKey();
    boolean requiresFirstColumn = choices.chooseWithPercent(5);
    return new Output(
        topic,
        format,
        format == TopicFormat.UPSERT_JSON ? key : List.of(),
        requiresFirstColumn,
        requiresFirstColumn ? omitNulls(query) : query);
  }

  private static Query omitNulls(Query query) {
    var columns = new ArrayList<>(query.listColumns("t"));
    columns.set(0, columns.getFirst().withFailure("(num_nulls(t.c0) = 1)"));
    return Select.of(query).selectTerms(columns, query.uniqueKey());
  }

  private static String formatInsert(Output output) {
    List<SqlType> types = output.query.types();
    return SourceTable.formatDefinition(
            output.topic,
            output.format,
            IntStream.range(0, types.size())
                .mapToObj(
                    index ->
                        "c"
                            + index
                            + " "
                            + types.get(index)
                            + (index == 0 && output.requiresFirstColumn ? " NOT NULL" : ""))
                .toList(),
            output.primaryKey.stream().map(index -> "c" + index).toList())
        + "INSERT INTO %s %s;\n".formatted(output.topic, output.query.ebb());
  }
}
