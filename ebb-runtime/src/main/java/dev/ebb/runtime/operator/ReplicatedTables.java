package dev.ebb.runtime.operator;

/** The tables whose entries belong to no key, so that every new shard of a chain needs them. */
public final class ReplicatedTables {
  private ReplicatedTables() {}

  public static boolean containsTable(String tableName) {
    return tableName.equals(DeadLetterStates.TABLE_NAME) || isInEveryShard(tableName);
  }

  /** Returns whether one old shard has all entries, which must not be mixed with another's. */
  public static boolean isInEveryShard(String tableName) {
    return tableName.startsWith(TableReplica.TABLE_PREFIX);
  }
}
