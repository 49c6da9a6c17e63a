package dev.ebb.backup;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.SchemaHistory;
import dev.ebb.runtime.graph.Chain;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.runtime.operator.CounterTable;
import dev.ebb.runtime.operator.EventTimeTables;
import dev.ebb.runtime.operator.HeldRecordResharder;
import dev.ebb.runtime.operator.HeldRecords;
import dev.ebb.runtime.operator.ReplicatedTables;
import dev.ebb.runtime.operator.TableRowResharder;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.ProducerResharder;
import dev.ebb.worker.input.StoredProducers;
import dev.ebb.worker.output.OutputPartition;
import dev.ebb.worker.ownership.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides the state of one chain among another number of shards, in two passes: it scans each old
 * shard into {@link SpillFiles}, and then builds each new shard from its file.
 */
final class ChainResharder {

  private final Chain chain;
  private final ChainKeys keys;
  private final List<DrainedTask> tasks;
  private final int shardCount;
  private final Path directory;
  private final List<String> tableNames;
  private final SpillFiles spill;
  private final TableRowResharder tableRows;
  private final CounterTable.Resharder counters;
  private final ProducerResharder producers = new ProducerResharder();

  /** By table, and then by old shard. */
  private final Map<String, Map<Integer, byte[]>> eventTimeValues = new TreeMap<>();

  ChainResharder(
      Chain chain, ChainKeys keys, List<DrainedTask> tasks, int shardCount, Path directory) {
    this.chain = chain;
    this.keys = keys;
    this.tasks = tasks;
    this.shardCount = shardCount;
    this.directory = directory;
    tableNames =
        EntryResharder.mergeTableNames(
            Stream.concat(
                    tasks.stream().map(old -> old.task().getState().getTableNames()),
                    Stream.of(List.of(StoredProducers.TABLE_NAME)))
                .toList());
    spill = new SpillFiles(directory, shardCount);
    tableRows = new TableRowResharder(tableNames, shardCount, spill);
    counters = new CounterTable.Resharder(tableNames, shardCount, spill);
  }

  /** Writes the runs and the manifest of each new shard. */
  void writeShards(List<String> topics, OffsetTranslator offsets, RestoreAttempt attempt)
      throws IOException {
    if (tasks.size() == 1 && shardCount > 1) {
      keys.checkSplitOfSingleShard();
    }
    for (DrainedTask old : tasks) {
      spillEntries(old);
      producers.addSnapshot(old.id().shard(), old.snapshot().producers());
    }
    keys.checkLoss();
    tableRows.writeSummaries();
    KeyType<Object> keyType = chain.findKeyType();
    if (keyType != null) {
      new HeldRecordResharder(tableNames, keyType, shardCount, spill)
          .moveRecords(tasks.stream().map(old -> old.task().getState()).toList());
    }
    for (String topic : topics) {
      offsets.moveRecords(topic, tasks, spill);
    }
    for (int shard = 0; shard < shardCount; shard++) {
      spillEventTime(shard);
      var task = new TaskId(chain.index(), shard);
      try (var runDirectory = TemporaryDirectory.createIn(directory)) {
        var builder = new ShardBuilder(task, tableNames, runDirectory.path(), attempt);
        topics.forEach(topic -> builder.addOutput(topic, offsets.getBaseOffset()));
        spill.takeItems(shard, builder::addItem);
        var archive = new StoredProducers(builder.getState());
        if (shard == 0) {
          producers.forEachRemovedPosition(shardCount, archive::storeRemovedPosition);
        }
        TaskSnapshot snapshot =
            createSnapshot(
                producers.buildPartition(shard, archive),
                builder.finishOutputs(),
                builder.getState().getTableNames());
        attempt.stageManifest(task, new Manifest(snapshot, builder.finishRuns()));
      }
    }
  }

  private void spillEntries(DrainedTask old) throws IOException {
    TaskState state = old.task().getState();
    List<String> oldTableNames = state.getTableNames();
    KeyType<Object> keyType = keys.findKeyType();
    EntryResharder keyed =
        keyType == null
            ? null
            : new EntryResharder(
                state, tableNames, old.task().getLayout(), keyType, shardCount, spill);
    old.store()
        .forEachEntry(
            (key, value) -> {
              String tableName = oldTableNames.get((int) new Decoder(key).readVarLong());
              if (tableName.startsWith(OutputPartition.TABLE_PREFIX)
                  || HeldRecords.containsTable(tableName)
                  || StateUpgrade.isDerivedTable(tableName)) {
                return;
              }
              if (tableName.equals(StoredProducers.TABLE_NAME)) {
                StoredProducers.exportEntry(old.id().shard(), key, value, producers);
              } else if (EventTimeTables.containsTable(tableName)) {
                eventTimeValues
                    .computeIfAbsent(tableName, _ -> new HashMap<>())
                    .put(old.id().shard(), value.toByteArray());
              } else if (tableName.equals(CounterTable.TABLE_NAME)) {
                counters.moveEntry(old.id().shard(), value);
              } else if (TableRowResharder.containsTable(tableName)) {
                if (!tableRows.tryMoveEntry(state, tableName, key, value, keys::findRowHash)) {
                  keys.countLostEntry();
                }
              } else if (ReplicatedTables.containsTable(tableName)) {
                if (old.id().shard() == 0 || !ReplicatedTables.isInEveryShard(tableName)) {
                  spillToAllShards(tableName, key, value);
                }
              } else if (keyed == null
                  || !keyed.canMoveEntry(key, old.id().shard(), tasks.size())
                  || !keyed.tryMoveEntry(
                      key, value, encoded -> keys.findHash(encoded, old.id().shard()))) {
                keys.countLostEntry();
              } else if (tasks.size() % shardCount != 0 && keyed.mayHaveAlteredKey(key)) {
                // With a divisor of the old count, the old shard determines the new one.
                keys.countAlteredEntry();
              }
            });
    old.store().releaseIndexes();
  }

  private void spillToAllShards(String tableName, Bytes oldKey, Bytes value) {
    Bytes key = ReplicatedTables.renumberKey(oldKey, tableNames.indexOf(tableName));
    for (int shard = 0; shard < shardCount; shard++) {
      spill.addEntry(shard, key, value);
    }
  }

  private void spillEventTime(int shard) {
    eventTimeValues.forEach(
        (tableName, valuesByShard) -> {
          var key = new Encoder();
          key.writeVarLong(tableNames.indexOf(tableName));
          EventTimeTables.mergeValues(
                  chain.stages(), tableName, valuesByShard, tasks.size(), shard, shardCount)
              .ifPresent(value -> spill.addEntry(shard, key.asBytes(), Bytes.wrap(value)));
        });
  }

  /** Time goes back for no key, and no block number is reused, since it seeds random numbers. */
  private TaskSnapshot createSnapshot(
      TaskSnapshot.ProducerSnapshot producers,
      List<TaskSnapshot.OutputPosition> outputs,
      List<String> shardTableNames) {
    var schemas = new HashMap<String, SchemaHistory>();
    for (DrainedTask old : tasks) {
      old.task()
          .getState()
          .getSchemas()
          .takeSnapshot()
          .forEach((name, history) -> schemas.merge(name, history, SchemaHistory::mergeWith));
    }
    return new TaskSnapshot(
        tasks.stream().mapToLong(old -> old.task().getNextBlockNumber()).max().orElseThrow(),
        tasks.stream().mapToLong(old -> old.task().getTimeMs()).max().orElseThrow(),
        /* blocks= */ List.of(),
        /* nextIngressOffset= */ 0,
        producers,
        /* sources= */ List.of(),
        /* channels= */ List.of(),
        outputs,
        shardTableNames,
        schemas,
        /* combineBuffers= */ List.of());
  }
}
