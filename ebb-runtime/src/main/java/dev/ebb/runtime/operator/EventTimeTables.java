package dev.ebb.runtime.operator;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.Stage;
import dev.ebb.runtime.eventtime.SourceTable;
import dev.ebb.runtime.keyed.ExpiryClock;
import dev.ebb.runtime.watermark.compat.LegacyWatermarkMerger;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The tables in which a task tracks event time and expiry. Each has one value, which belongs to no
 * key.
 */
public final class EventTimeTables {
  private EventTimeTables() {}

  public static boolean containsTable(String tableName) {
    return tableName.equals(SourceTable.TABLE_NAME)
        || tableName.equals(SendTimes.TABLE_NAME)
        || tableName.startsWith(InputConfirmation.TABLE_PREFIX)
        || tableName.startsWith(StageWatermark.CONFIRMED_TABLE_PREFIX)
        || ExpiryClock.containsTable(tableName)
        || tableName.startsWith(EventTimeSource.TABLE_PREFIX)
        || tableName.startsWith(WatermarkMerger.TABLE_PREFIX)
        || tableName.startsWith(LegacyWatermarkMerger.BROADCAST_TABLE_PREFIX);
  }

  /**
   * Returns the value of a table of the {@code stages} in {@code shard}, after a change of the
   * shard count.
   */
  public static Optional<byte[]> mergeValues(
      List<Stage> stages,
      String tableName,
      Map<Integer, byte[]> valuesByOldShard,
      int oldShardCount,
      int shard,
      int shardCount) {
    if (tableName.startsWith(InputConfirmation.TABLE_PREFIX)) {
      return Optional.of(InputConfirmation.mergeStoredValues(valuesByOldShard.values()));
    }
    if (tableName.startsWith(StageWatermark.CONFIRMED_TABLE_PREFIX)) {
      return valuesByOldShard.values().stream().findFirst();
    }
    if (tableName.equals(SendTimes.TABLE_NAME)) {
      return Optional.empty(); // The new shard calibrates its senders' clocks again.
    }
    if (tableName.startsWith(LegacyWatermarkMerger.BROADCAST_TABLE_PREFIX)) {
      return Optional.empty(); // Nothing reads it.
    }
    if (tableName.equals(SourceTable.TABLE_NAME)) {
      return Optional.of(
          SourceTable.selectStoredEntries(valuesByOldShard.values(), shard, shardCount));
    }
    // A key's old and new shards are congruent modulo this number.
    int divisor = BigInteger.valueOf(shardCount).gcd(BigInteger.valueOf(oldShardCount)).intValue();
    Map<Integer, byte[]> values = new TreeMap<>(valuesByOldShard);
    values.keySet().removeIf(old -> old % divisor != shard % divisor);
    if (ExpiryClock.containsTable(tableName)) {
      return Optional.of(ExpiryClock.mergeStoredValues(values, oldShardCount));
    }
    if (tableName.startsWith(EventTimeSource.TABLE_PREFIX)) {
      var inherited = new TreeMap<>(values);
      inherited.keySet().removeIf(old -> old % shardCount != shard);
      return findSettings(stages, tableName)
          .map(
              settings ->
                  EventTimeSource.mergeStoredValues(
                      values.values(), inherited.values(), valuesByOldShard.values(), settings));
    }
    // A stage that only passes a watermark on has closed no window, and starts anew at its inputs.
    boolean isPassedOn =
        stages.stream()
            .anyMatch(
                stage ->
                    tableName.equals(WatermarkMerger.TABLE_PREFIX + stage.name())
                        && !stage.usesEventTime());
    return isPassedOn
        ? Optional.empty()
        : Optional.of(WatermarkMerger.mergeStoredValues(values, oldShardCount));
  }

  /** Returns nothing if a deploy has removed the table's stage. */
  private static Optional<EventTimeSettings> findSettings(List<Stage> stages, String tableName) {
    for (Stage stage : stages) {
      if (tableName.equals(EventTimeSource.TABLE_PREFIX + stage.name())
          && stage.operation() instanceof Stage.EventTime eventTime) {
        return Optional.of(eventTime.settings());
      }
    }
    return Optional.empty();
  }
}
