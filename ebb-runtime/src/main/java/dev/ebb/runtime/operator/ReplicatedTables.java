package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.redrive.DeadLetterStates;
import dev.ebb.runtime.redrive.LargeDeadLetters;

/** The tables whose entries belong to no key, so that every new shard of a chain needs them. */
public final class ReplicatedTables {
  private ReplicatedTables() {}

  /** Returns the store's {@code key} with the table number {@code newTable}. */
  public static Bytes renumberKey(Bytes key, int newTable) {
    var decoder = new Decoder(key);
    decoder.readVarLong();
    Bytes suffix = decoder.readRaw(decoder.getRemaining());
    var renumbered = new Encoder();
    renumbered.writeVarLong(newTable);
    renumbered.writeRaw(suffix.array(), suffix.offset(), suffix.length());
    return renumbered.asBytes();
  }

  public static boolean containsTable(String tableName) {
    return tableName.equals(DeadLetterStates.TABLE_NAME)
        || tableName.equals(LargeDeadLetters.TABLE_NAME)
        || isInEveryShard(tableName);
  }

  /** Returns whether one old shard has all entries, which must not be mixed with another's. */
  public static boolean isInEveryShard(String tableName) {
    return tableName.startsWith(TableReplica.TABLE_PREFIX);
  }
}
