package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.reference.Rollup;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Collects an engine's output in topic order, and applies the checks that need no reference: the
 * format, the keys, each depot's numbering, and that a rollup row never regresses. Thread-safe.
 */
final class Outputs {
  /** The output at one moment. */
  record Snapshot(
      AlertLog alerts,
      Map<Rollup.Key, Rollup> rollups,
      List<Reject> rejects,
      Violations violations,
      Totals totals) {}

  static final String ALERTS = "alerts";
  static final String ROLLUPS = "rollups";
  static final String REJECTS = "rejects";
  static final String DEAD_LETTERS = "dead-letters";

  private final AlertLog alerts = new AlertLog();
  private final Int2LongMap lastNumberByDepot = new Int2LongOpenHashMap();
  private final Map<Rollup.Key, Rollup> rollups = new HashMap<>();
  private final List<Reject> rejects = new ArrayList<>();
  private final Violations violations = new Violations();
  private long recordCount;

  /** Adds a record of any output topic. If it is an alert, passes it to {@code alertListener}. */
  synchronized void addRecord(
      ConsumerRecord<byte[], byte[]> record, Consumer<Alert> alertListener) {
    recordCount++;
    String key = decodeText(record.key());
    String value = decodeText(record.value());
    try {
      switch (record.topic()) {
        case ALERTS -> alertListener.accept(addAlert(key, OutputParser.parseAlert(value)));
        case ROLLUPS -> addRollup(key, OutputParser.parseRollup(value));
        case REJECTS ->
            addReject(new Reject(key, value), record.headers().lastHeader("error") != null);
        default -> violations.add("record in '" + record.topic() + "'", value);
      }
    } catch (IllegalArgumentException | JacksonException e) {
      violations.add("malformed record in '" + record.topic() + "'", value + ": " + e.getMessage());
    }
  }

  synchronized long getRecordCount() {
    return recordCount;
  }

  synchronized Totals getTotals() {
    return new Totals(
        alerts.size(),
        rejects.size(),
        rollups.values().stream().mapToLong(Rollup::positions).sum(),
        rollups.values().stream().mapToLong(Rollup::alerts).sum());
  }

  synchronized Snapshot takeSnapshot() {
    var violationsCopy = new Violations();
    violationsCopy.addAll(violations);
    return new Snapshot(
        alerts.takeSnapshot(),
        Map.copyOf(rollups),
        List.copyOf(rejects),
        violationsCopy,
        getTotals());
  }

  private Alert addAlert(String key, NumberedAlert numbered) {
    int depot = numbered.alert().depot();
    checkKey(key, depot, numbered);
    long previousNumber = lastNumberByDepot.put(depot, numbered.number());
    if (numbered.number() != previousNumber + 1) {
      violations.add(
          "alert number out of sequence", numbered + " follows number " + previousNumber);
    }
    alerts.append(numbered);
    return numbered.alert();
  }

  private void addRollup(String key, Rollup rollup) {
    checkKey(key, rollup.key().region(), rollup);
    Rollup previous = rollups.put(rollup.key(), rollup);
    if (previous != null
        && (rollup.positions() < previous.positions() || rollup.alerts() < previous.alerts())) {
      violations.add("rollup regressed", rollup + " follows " + previous);
    }
  }

  private void addReject(Reject reject, boolean hasErrorHeader) {
    if (!hasErrorHeader) {
      violations.add("reject without an 'error' header", reject);
    }
    rejects.add(reject);
  }

  private void checkKey(String key, int expectedKey, Object value) {
    if (!key.equals(Integer.toString(expectedKey))) {
      violations.add("wrong record key", "'" + key + "' for " + value);
    }
  }

  private static String decodeText(byte @Nullable [] bytes) {
    return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
  }
}
