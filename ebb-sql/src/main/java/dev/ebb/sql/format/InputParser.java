package dev.ebb.sql.format;

import dev.ebb.api.Context;
import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.TopicFormat;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.ValueException;
import dev.ebb.sql.value.Values;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of a topic into rows with all declared columns. For a table with a primary key,
 * a row {@code after} replaces its key's row, and of a row {@code before} only the key counts. It
 * throws for a malformed record, which becomes a dead letter.
 */
public final class InputParser implements FlatMapFunction<Message, RowChange> {
  private static final int OPERATION = 0;
  private static final int BEFORE = 1;
  private static final int AFTER = 2;

  private final InputTable table;
  private final JsonReader rowReader;
  private final JsonReader keyReader;
  private final JsonReader envelopeReader;
  private final int[] keyIndexes;
  private final int[] requiredIndexes;

  /** Any JSON is valid as a string, so the strings outside {@code usedColumns} are only skipped. */
  public InputParser(InputTable table, Set<Column> usedColumns) {
    this.table = table;
    List<String> names = Column.listNames(table.columns());
    keyIndexes = table.primaryKey().stream().mapToInt(names::indexOf).toArray();
    requiredIndexes = table.requiredColumns().stream().mapToInt(names::indexOf).toArray();
    rowReader =
        JsonReader.ofRow(
            table.columns(),
            column ->
                usedColumns.contains(column)
                    || table.requiredColumns().contains(column.name())
                    || !column.type().equals(SqlType.STRING));
    keyReader =
        JsonReader.ofRow(table.columns(), column -> table.primaryKey().contains(column.name()));
    List<JsonReader.Member> envelope =
        List.of(
            new JsonReader.Member("op", OPERATION, JsonReader.ofType(SqlType.STRING)),
            new JsonReader.Member("before", BEFORE, keyReader),
            new JsonReader.Member("after", AFTER, rowReader));
    envelopeReader = JsonReader.ofObject(envelope.size(), envelope);
  }

  @Override
  public void process(Message message, Context<RowChange> context) {
    Bytes key = message.key();
    Bytes value = message.value();
    if (table.format() == TopicFormat.DEBEZIUM_JSON) {
      if (value != null) {
        emitEnvelope(envelopeReader.readDocument(value), context);
      }
    } else if (value != null) {
      emitRow(rowReader.readDocument(value), context);
    } else if (table.format() == TopicFormat.UPSERT_JSON && key != null) {
      context.emit(new RowChange(keyReader.readDocument(key), null));
    } else {
      throw new ValueException("the record has no value" + (key == null ? " and no key" : ""));
    }
  }

  private void emitRow(@Nullable Object[] row, Context<RowChange> context) {
    for (int index : requiredIndexes) {
      if (row[index] == null) {
        throw new ValueException(
            "field '" + table.columns().get(index).name() + "' is NOT NULL, but has no value");
      }
    }
    context.emit(new RowChange(null, row));
  }

  private void emitEnvelope(@Nullable Object[] envelope, Context<RowChange> context) {
    var operation = (String) envelope[OPERATION];
    switch (operation) {
      case "c", "r" -> emitRow(requireRow(envelope[AFTER], "after"), context);
      case "u" -> {
        @Nullable Object[] after = requireRow(envelope[AFTER], "after");
        if (envelope[BEFORE] instanceof Object[] before
            && !Values.haveEqualColumns(before, after, keyIndexes)) {
          context.emit(new RowChange(before, null));
        }
        emitRow(after, context);
      }
      case "d" -> context.emit(new RowChange(requireRow(envelope[BEFORE], "before"), null));
      case null ->
          throw new ValueException(
              "the record has no field 'op'; if it is within 'payload', set Kafka Connect's"
                  + " value.converter.schemas.enable=false");
      default -> throw ValueException.ofInvalidText(operation, "op: c, r, u or d");
    }
  }

  private static @Nullable Object[] requireRow(@Nullable Object row, String name) {
    if (row == null) {
      throw new ValueException("the record's op needs a row in '" + name + "'");
    }
    return (@Nullable Object[]) row;
  }
}
