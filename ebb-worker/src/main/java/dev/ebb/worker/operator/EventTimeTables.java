package dev.ebb.worker.operator;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The tables in which a task tracks event time. Each has one value, which belongs to no key. */
public final class EventTimeTables {
  private EventTimeTables() {}

  public static boolean containsTable(String tableName) {
    return tableName.equals(SourceTable.TABLE_NAME)
        || tableName.startsWith(EventTimeOperator.TABLE_PREFIX)
        || tableName.startsWith(WatermarkMerger.TABLE_PREFIX)
        || tableName.startsWith(WatermarkBroadcaster.TABLE_PREFIX);
  }

  /** Returns the value of a table in {@code shard}, after a change of the shard count. */
  public static Optional<byte[]> mergeValues(
      String tableName,
      Map<Integer, byte[]> valuesByOldShard,
      int oldShardCount,
      int shard,
      int shardCount) {
    if (tableName.startsWith(WatermarkBroadcaster.TABLE_PREFIX)) {
      return Optional.empty(); // The new shard has broadcast nothing yet.
    }
    if (tableName.equals(SourceTable.TABLE_NAME)) {
      return Optional.of(
          SourceTable.selectStoredEntries(valuesByOldShard.values(), shard, shardCount));
    }
    // A key's old and new shards are congruent modulo this number.
    int divisor = BigInteger.valueOf(shardCount).gcd(BigInteger.valueOf(oldShardCount)).intValue();
    List<byte[]> values =
        valuesByOldShard.entrySet().stream()
            .filter(old -> old.getKey() % divisor == shard % divisor)
            .map(Map.Entry::getValue)
            .toList();
    return Optional.of(
        tableName.startsWith(EventTimeOperator.TABLE_PREFIX)
            ? EventTimeOperator.mergeStoredValues(values, valuesByOldShard.values())
            : WatermarkMerger.mergeStoredValues(values));
  }
}
