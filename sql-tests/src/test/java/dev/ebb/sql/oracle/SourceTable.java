package dev.ebb.sql.oracle;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.TopicFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An input in both systems. In PostgreSQL, the column {@code arrival} numbers its rows. */
record SourceTable(String name, TopicFormat format, List<Column> columns, int keyCount) {
  /** The only append-only table whose records all go to one partition, and so have an order. */
  static final String ORDERED_NAME = "log";

  /** One record, and the statement that does the same in PostgreSQL. */
  record Change(String topic, int partitionHash, Message message, String postgres) {}

  static SourceTable create(String name, TopicFormat format, Choices choices) {
    var domains = new ArrayList<>(List.of(Domain.INTEGER, Domain.STRING, Domain.INTEGER));
    domains.addAll(choices.chooseSubset(List.of(Domain.values()), 3, 6));
    List<Column> columns =
        IntStream.range(0, domains.size())
            .mapToObj(
                index -> new Column("f" + index, choices.chooseFrom(domains.get(index).types)))
            .toList();
    return new SourceTable(
        name, format, columns, format == TopicFormat.JSON ? 0 : choices.chooseInt(1, 2));
  }

  static String formatDefinition(
      String name, TopicFormat format, List<String> columns, List<String> primaryKey) {
    return "CREATE TABLE %s (%s%s) WITH ('topic' = '%s', %s);\n"
        .formatted(
            name,
            String.join(", ", columns),
            primaryKey.isEmpty()
                ? ""
                : ", PRIMARY KEY (" + String.join(", ", primaryKey) + ") NOT ENFORCED",
            name,
            switch (format) {
              case JSON -> "'connector' = 'kafka', 'format' = 'json'";
              case DEBEZIUM_JSON -> "'connector' = 'kafka', 'format' = 'debezium-json'";
              case UPSERT_JSON ->
                  "'connector' = 'upsert-kafka', 'key.format' = 'json', 'value.format' = 'json'";
            });
  }

  /** Adds the computed columns {@code size}, and {@code arrival} as the order of arrival. */
  String formatEbb() {
    var definitions = new ArrayList<>(columns.stream().map(Column::toString).toList());
    definitions.add(1, "size AS CHAR_LENGTH(f1)");
    definitions.add("arrival AS PROCTIME()");
    return formatDefinition(
        name, format, definitions, Column.listNames(columns.subList(0, keyCount)));
  }

  String formatPostgres() {
    return columns.stream()
        .map(
            column ->
                column.name()
                    + " "
                    + (Domain.of(column.type()) == Domain.DECIMAL
                        ? column.type()
                        : Domain.of(column.type()).postgresType))
        .collect(
            Collectors.joining(", ", "CREATE TEMPORARY TABLE " + name + " (", ", arrival serial)"));
  }

  List<Term> listColumns() {
    var terms = new ArrayList<Term>();
    for (Column column : columns) {
      String name = "t." + column.name();
      String postgres = Domain.of(column.type()) == Domain.DOUBLE ? "(" + name + " + 0)" : name;
      terms.add(new Term(name, postgres, Term.NEVER, column.type()));
    }
    terms.add(new Term("t.size", "char_length(t.f1)::bigint", Term.NEVER, SqlType.INT));
    return terms;
  }

  Change createChange(Choices choices) {
    List<String> fields =
        columns.stream()
            .map(column -> "\"" + column.name() + "\":" + Domain.chooseJson(column.type(), choices))
            .toList();
    String key = "{" + String.join(",", fields.subList(0, keyCount)) + "}";
    var present = new ArrayList<>(choices.chooseSubset(fields, fields.size(), fields.size()));
    present.removeIf(field -> field.endsWith(":null") && choices.chooseWithPercent(50));
    present.add("\"unknown\":[{\"f0\":1}]");
    String row = "{" + String.join(",", present) + "}";
    String record = "jsonb_populate_record(NULL::%s, '%s')".formatted(name, row.replace("'", "''"));
    String names = String.join(", ", Column.listNames(columns));
    String insert = "INSERT INTO %s (%s) SELECT %s FROM %s;".formatted(name, names, names, record);
    if (format == TopicFormat.JSON) {
      int partitionHash = name.equals(ORDERED_NAME) ? 0 : choices.chooseInt(0, 100);
      return new Change(name, partitionHash, createMessage(null, row), insert);
    }
    String delete =
        columns.subList(0, keyCount).stream()
            .map(column -> "t.%s IS NOT DISTINCT FROM r.%s".formatted(column.name(), column.name()))
            .collect(
                Collectors.joining(
                    " AND ", "DELETE FROM " + name + " t USING " + record + " r WHERE ", ";"));
    boolean isDeletion = choices.chooseWithPercent(25);
    String value = isDeletion ? null : row;
    if (format == TopicFormat.DEBEZIUM_JSON) {
      String operation = isDeletion ? "d" : choices.chooseText("c", "r", "u");
      boolean hasBefore = isDeletion || (operation.equals("u") && choices.chooseWithPercent(50));
      value =
          "{\"before\":%s,\"after\":%s,\"op\":\"%s\"}"
              .formatted(hasBefore ? key : null, value, operation);
    }
    return new Change(
        name, key.hashCode(), createMessage(key, value), isDeletion ? delete : delete + insert);
  }

  private static Message createMessage(@Nullable String key, @Nullable String value) {
    return new Message(
        key == null ? null : Bytes.encodeUtf8(key), value == null ? null : Bytes.encodeUtf8(value));
  }
}
