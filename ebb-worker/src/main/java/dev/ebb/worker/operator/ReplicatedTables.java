package dev.ebb.worker.operator;

/** The tables whose entries belong to no key, so that every new shard of a chain needs them. */
public final class ReplicatedTables {
  private ReplicatedTables() {}

  public static boolean containsTable(String tableName) {
    return tableName.equals(DeadLetterReplayer.TABLE_NAME);
  }
}
