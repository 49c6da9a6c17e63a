package dev.ebb.sql.format;

import dev.ebb.api.Context;
import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.TopicFormat;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.ValueException;
import dev.ebb.sql.value.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Turns the records of a topic into rows with all declared columns. For a table with a primary key,
 * a row {@code after} replaces its key's row, and of a row {@code before} only the key counts. It
 * throws for a malformed record, which becomes a dead letter.
 */
public final class InputParser implements FlatMapFunction<Message, RowChange> {
  private record Envelope(
      @Nullable String operation,
      @Nullable Object @Nullable [] before,
      @Nullable Object @Nullable [] after) {}

  private final InputTable table;
  private final JsonRowReader rowReader;
  private final JsonRowReader keyReader;
  private final int[] keyIndexes;
  private final int[] requiredIndexes;

  public InputParser(InputTable table) {
    this.table = table;
    List<String> names = Column.listNames(table.columns());
    keyIndexes = table.primaryKey().stream().mapToInt(names::indexOf).toArray();
    requiredIndexes = table.requiredColumns().stream().mapToInt(names::indexOf).toArray();
    rowReader = new JsonRowReader(table.columns());
    keyReader =
        new JsonRowReader(Arrays.stream(keyIndexes).mapToObj(table.columns()::get).toList());
  }

  @Override
  public void process(Message message, Context<RowChange> context) {
    Bytes key = message.key();
    Bytes value = message.value();
    if (table.format() == TopicFormat.DEBEZIUM_JSON) {
      if (value != null) {
        emitEnvelope(JsonRowReader.readDocument(value, this::readEnvelope), context);
      }
    } else if (value != null) {
      emitRow(JsonRowReader.readDocument(value, rowReader::readRow), context);
    } else if (table.format() == TopicFormat.UPSERT_JSON && key != null) {
      context.emit(new RowChange(JsonRowReader.readDocument(key, this::readKey), null));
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

  private void emitEnvelope(Envelope envelope, Context<RowChange> context) {
    var before = envelope.before;
    switch (envelope.operation) {
      case "c", "r" -> emitRow(requireRow(envelope.after, "after"), context);
      case "u" -> {
        var after = requireRow(envelope.after, "after");
        if (before != null && !Values.haveEqualColumns(before, after, keyIndexes)) {
          context.emit(new RowChange(before, null));
        }
        emitRow(after, context);
      }
      case "d" -> context.emit(new RowChange(requireRow(before, "before"), null));
      case null ->
          throw new ValueException(
              "the record has no field 'op'; if it is within 'payload', set Kafka Connect's"
                  + " value.converter.schemas.enable=false");
      default -> throw ValueException.ofInvalidText(envelope.operation, "op: c, r, u or d");
    }
  }

  private Envelope readEnvelope(JsonParser parser) {
    String operation = null;
    @Nullable Object[] before = null;
    @Nullable Object[] after = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
      switch (name) {
        case "op" -> operation = parser.getValueAsString();
        case "before" -> before = isNull ? null : readKey(parser);
        case "after" -> after = isNull ? null : rowReader.readRow(parser);
        default -> {}
      }
      parser.skipChildren();
    }
    return new Envelope(operation, before, after);
  }

  /** Returns a row in which only the key's columns are set. */
  private @Nullable Object[] readKey(JsonParser parser) {
    @Nullable Object[] key = keyReader.readRow(parser);
    var row = new @Nullable Object[table.columns().size()];
    for (int position = 0; position < key.length; position++) {
      row[keyIndexes[position]] = key[position];
    }
    return row;
  }

  private static @Nullable Object[] requireRow(@Nullable Object @Nullable [] row, String name) {
    if (row == null) {
      throw new ValueException("the record's op needs a row in '" + name + "'");
    }
    return row;
  }
}
