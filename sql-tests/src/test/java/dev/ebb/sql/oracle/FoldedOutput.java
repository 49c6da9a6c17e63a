package dev.ebb.sql.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.TopicFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a consumer makes of a statement's two topics. It fails for a record that breaks a format.
 */
final class FoldedOutput {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private final OracleCase.Output output;
  private final Map<Integer, List<List<Object>>> rowsByPartition = new TreeMap<>();
  private final Map<List<Object>, List<Object>> rowsByKey = new HashMap<>();
  private final Map<List<Object>, Integer> partitionsByKey = new HashMap<>();
  private final Map<Integer, List<String>> errorsByPartition = new TreeMap<>();

  FoldedOutput(OracleCase.Output output) {
    this.output = output;
  }

  void addRecord(int partition, Message message) {
    if (output.format() == TopicFormat.UPSERT_JSON) {
      addUpsert(partition, message);
      return;
    }
    assertThat(message.key()).isNull();
    JsonNode value = parseJson(message.value());
    List<List<Object>> rows = rowsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    if (output.format() == TopicFormat.JSON) {
      rows.add(readRow(value));
    } else if (value.get("op").asString().equals("c")) {
      assertThat(value.get("before").isNull()).isTrue();
      rows.add(readRow(value.get("after")));
    } else {
      assertThat(value.get("op").asString()).isEqualTo("d");
      assertThat(value.get("after").isNull()).isTrue();
      assertThat(rows.remove(readRow(value.get("before"))))
          .as("its partition has the row of %s", value)
          .isTrue();
    }
  }

  void addError(int partition, Message message) {
    JsonNode value = parseJson(message.value());
    String error = value.get("error").asString() + " " + value.get("row");
    List<String> errors = errorsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    if (value.get("weight").asInt() == 1) {
      errors.add(error);
    } else {
      assertThat(value.get("weight").asInt()).isEqualTo(-1);
      assertThat(errors.remove(error)).as("its partition has reported %s", value).isTrue();
    }
  }

  /** Returns the number of rows that it has compared. */
  int assertEqualTo(BatchResults.Result expected) {
    List<List<Object>> expectedRows =
        expected.rows().stream().map(MAPPER::readTree).map(this::readRow).toList();
    if (output.format() == TopicFormat.UPSERT_JSON) {
      // If the query has several rows for a key, any of them is right.
      Map<List<Object>, List<List<Object>>> candidates =
          expectedRows.stream().collect(Collectors.groupingBy(this::selectKey));
      assertThat(rowsByKey.keySet())
          .as("the keys of %s", output.topic())
          .isEqualTo(candidates.keySet());
      rowsByKey.forEach(
          (key, row) -> assertThat(candidates.get(key)).as(output.topic()).contains(row));
    } else {
      assertThat(countCopies(rowsByPartition.values().stream().flatMap(List::stream)))
          .as("the rows of %s", output.topic())
          .isEqualTo(countCopies(expectedRows.stream()));
    }
    if (output.query().hasExactErrors()) {
      assertThat(errorsByPartition.values().stream().flatMap(List::stream))
          .as(output.getErrorTopic())
          .hasSize(expected.errorCount());
    }
    return expectedRows.size();
  }

  private void addUpsert(int partition, Message message) {
    JsonNode keyFields = parseJson(message.key());
    List<Object> key = readColumns(keyFields, output.primaryKey());
    assertThat(partitionsByKey.computeIfAbsent(key, _ -> partition))
        .as("the partition of %s", key)
        .isEqualTo(partition);
    if (message.value() == null) {
      assertThat(rowsByKey.remove(key)).as("the deleted row of %s", key).isNotNull();
    } else {
      List<Object> row = readRow(parseJson(message.value()));
      assertThat(selectKey(row)).isEqualTo(key);
      rowsByKey.put(key, row);
    }
  }

  private List<Object> selectKey(List<Object> row) {
    return output.primaryKey().stream().map(row::get).toList();
  }

  private List<Object> readRow(JsonNode row) {
    return readColumns(row, IntStream.range(0, output.query().types().size()).boxed().toList());
  }

  private List<Object> readColumns(JsonNode row, List<Integer> indexes) {
    assertThat(row.propertyNames()).hasSameSizeAs(indexes);
    return indexes.stream()
        .map(index -> normalizeValue(row.get("c" + index), output.query().types().get(index)))
        .toList();
  }

  /** Gives the JSON of both systems one form. PostgreSQL has every time as a {@code timestamp}. */
  private static Object normalizeValue(JsonNode value, SqlType type) {
    if (value.isNull()) {
      return Optional.empty();
    }
    return switch (type.kind()) {
      case BOOLEAN -> value.booleanValue();
      case DOUBLE -> Double.parseDouble(value.decimalValue().toString());
      case STRING -> value.stringValue();
      case DATE -> value.stringValue().replace("T00:00:00", "");
      case TIMESTAMP -> value.stringValue().replace('T', ' ');
      case TIMESTAMP_LTZ -> value.stringValue().replaceAll("T(.*)", " $1Z");
      case ROW ->
          type.fields().stream()
              .map(field -> normalizeValue(value.get(field.name()), field.type()))
              .toList();
      case ARRAY ->
          value
              .valueStream()
              .map(element -> normalizeValue(element, type.getElementType()))
              .toList();
      default -> value.decimalValue().stripTrailingZeros();
    };
  }

  private static Map<List<Object>, Long> countCopies(Stream<List<Object>> rows) {
    return rows.collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static JsonNode parseJson(@Nullable Bytes json) {
    return MAPPER.readTree(requireNonNull(json).decodeUtf8());
  }
}
