package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.TableReplica.Slot;
import dev.ebb.runtime.operator.TableReplica.Summary;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Divides the rows that a chain's {@link TableOperator}s keep among another number of shards. */
public final class TableRowResharder {
  private static final Pattern INDEX_SUFFIX = Pattern.compile("/indexes(-\\d+)$");

  private final List<String> newTableNames;
  private final int shardCount;
  private final EntryResharder.Output output;

  /** By the summary's table number, and then by new shard. */
  private final Map<Integer, Map<Integer, Summary>> summaries = new TreeMap<>();

  public TableRowResharder(
      List<String> newTableNames, int shardCount, EntryResharder.Output output) {
    this.newTableNames = newTableNames;
    this.shardCount = shardCount;
    this.output = output;
  }

  public static boolean containsTable(String tableName) {
    return tableName.startsWith(TableReplica.OWN_ROWS_PREFIX);
  }

  /**
   * Takes an entry of {@code oldState}. A row moves with its entry in the index.
   *
   * @param keyHasher takes a row's version and bytes, and returns the hash of its key
   * @return false if the row has no shard
   */
  public boolean tryMoveEntry(
      TaskState oldState,
      String tableName,
      Bytes key,
      Bytes value,
      BiFunction<Integer, Bytes, OptionalInt> keyHasher) {
    Matcher matcher = INDEX_SUFFIX.matcher(tableName);
    if (!matcher.find()) {
      return true;
    }
    String slotTableName = matcher.replaceFirst("/slots$1");
    oldState
        .beginKey(oldState.openTable(slotTableName))
        .writeVarLong(Codecs.INT.decode(new Decoder(value)));
    Slot slot = oldState.getExisting(Slot.CODEC);
    OptionalInt hash = keyHasher.apply(slot.version(), Bytes.wrap(slot.update()));
    if (hash.isEmpty()) {
      return false;
    }
    int shard = hash.getAsInt() % shardCount;
    Map<Integer, Summary> summariesByShard =
        summaries.computeIfAbsent(
            newTableNames.indexOf(matcher.replaceFirst("/summary$1")), _ -> new TreeMap<>());
    Summary summary = summariesByShard.getOrDefault(shard, Summary.EMPTY);
    summariesByShard.put(shard, summary.toggleSlot(slot, 1));
    output.addEntry(
        shard,
        ReplicatedTables.renumberKey(key, newTableNames.indexOf(tableName)),
        Bytes.wrap(Codecs.INT.toByteArray(summary.slotCount())));
    output.addEntry(
        shard,
        HeldRecordResharder.encodeKey(newTableNames.indexOf(slotTableName), summary.slotCount()),
        Bytes.wrap(Slot.CODEC.toByteArray(slot)));
    return true;
  }

  /** Call it after the last entry. */
  public void writeSummaries() {
    summaries.forEach(
        (table, summariesByShard) ->
            summariesByShard.forEach(
                (shard, summary) ->
                    output.addEntry(
                        shard,
                        HeldRecordResharder.encodeKey(table),
                        Bytes.wrap(Summary.CODEC.toByteArray(summary)))));
  }
}
