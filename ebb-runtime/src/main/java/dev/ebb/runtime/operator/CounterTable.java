package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.runtime.keyed.TaskState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A task's totals of the pipeline's counters. They are numbered entries of its store, so they are
 * as exact as its other state.
 */
public final class CounterTable {
  public static final String TABLE_NAME = "counters/";

  private static final Codec<Counters.Count> CODEC =
      new VersionedCodec<>("a counter", 1, Counters.Count.class);

  /** Gives the counters of each old shard to one new shard, which may then have a name twice. */
  public static final class Resharder {
    private final int table;
    private final int[] entryCounts;
    private final EntryResharder.Output output;

    public Resharder(List<String> newTableNames, int shardCount, EntryResharder.Output output) {
      table = newTableNames.indexOf(TABLE_NAME);
      entryCounts = new int[shardCount];
      this.output = output;
    }

    public void moveEntry(int oldShard, Bytes value) {
      int shard = oldShard % entryCounts.length;
      output.addEntry(shard, HeldRecordResharder.encodeKey(table, entryCounts[shard]++), value);
    }
  }

  private final TaskState state;
  private final List<Counters.Count> totals = new ArrayList<>();
  private final Map<Counters.Key, Integer> indexesByKey = new HashMap<>();
  private boolean isLoaded;

  CounterTable(TaskState state) {
    this.state = state;
  }

  /** Call it again after a {@link dev.ebb.state.StateUnavailableException}. */
  void loadTotals() {
    isLoaded |= !state.getTableNames().contains(TABLE_NAME);
    while (!isLoaded) {
      Counters.Count total = selectEntry(totals.size()).get(CODEC);
      if (total == null) {
        isLoaded = true;
      } else {
        indexesByKey.put(Counters.Key.of(total), totals.size());
        totals.add(total);
      }
    }
  }

  /** Returns nothing until the totals are loaded. */
  List<Counters.Count> listTotals() {
    return isLoaded ? List.copyOf(totals) : List.of();
  }

  /** Commits, so call it between calls of user code. */
  void addCount(Counters.Count count) {
    Counters.Key key = Counters.limitKey(Counters.Key.of(count), indexesByKey.keySet());
    int index = indexesByKey.computeIfAbsent(key, _ -> totals.size());
    if (index == totals.size()) {
      totals.add(key.withValue(0));
    }
    totals.set(index, key.withValue(totals.get(index).value() + count.value()));
    selectEntry(index).put(CODEC, totals.get(index));
    state.getStore().commit();
  }

  private TaskState selectEntry(int index) {
    state.beginKey(state.openTable(TABLE_NAME)).writeVarLong(index);
    return state;
  }
}
