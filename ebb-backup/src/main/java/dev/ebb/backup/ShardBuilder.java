package dev.ebb.backup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.runtime.keyed.EntryResharder;
import dev.ebb.runtime.keyed.StateExpiry;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.RunFile;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.state.offline.OfflineTaskStore;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.output.OutputImporter;
import dev.ebb.worker.output.OutputPartition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Builds the runs of one new shard in bounded memory, and uploads them. */
final class ShardBuilder {
  private static final long MAX_HEAP_BYTES = 192 << 20;

  private final TaskId task;
  private final Path directory;
  private final RestoreAttempt attempt;
  private final OfflineTaskStore store;
  private final TaskState state;
  private final EntryResharder.WakeupWriter wakeups;
  private final Map<String, OutputImporter> outputs = new TreeMap<>();
  private final Encoder encodedKey = new Encoder();

  /** Creates a builder that keeps its runs in {@code directory}, since timer queues read them. */
  ShardBuilder(TaskId task, List<String> tableNames, Path directory, RestoreAttempt attempt)
      throws IOException {
    this.task = task;
    this.directory = directory;
    this.attempt = attempt;
    var runs = new DirectoryObjectStore(directory);
    runs.initialize();
    store = new OfflineTaskStore(runs, List.of());
    store.setDeadlineReader(StateExpiry.createDeadlineReader(tableNames));
    state = new TaskState(store, tableNames, Map.of());
    wakeups = new EntryResharder.WakeupWriter(state);
  }

  /** Creates the partition of {@code topic}, whose first record gets {@code baseOffset}. */
  void addOutput(String topic, long baseOffset) {
    outputs.put(topic, new OutputImporter(state, topic, baseOffset));
  }

  void addItem(SpillFiles.Item item) throws IOException {
    switch (item) {
      case SpillFiles.Entry(Bytes key, Bytes value) -> {
        encodedKey.clear();
        encodedKey.writeRaw(key.array(), key.offset(), key.length());
        store.put(encodedKey, value.array(), value.offset(), value.length());
      }
      case SpillFiles.Wakeup(String queueName, long dueTimeMs, Bytes content) ->
          wakeups.addWakeup(queueName, dueTimeMs, content);
      case SpillFiles.OutputRecord(String topic, OutputPartition.StoredRecord record) ->
          Objects.requireNonNull(outputs.get(topic)).appendRecord(record);
    }
    store.commit();
    if (store.getCachedBytes() >= MAX_HEAP_BYTES) {
      writeRun();
    }
  }

  TaskState getState() {
    return state;
  }

  /** Returns the bounds of the output partitions. Call it before {@link #finishRuns}. */
  List<TaskSnapshot.OutputPosition> finishOutputs() {
    return outputs.values().stream().map(OutputImporter::flushRecords).toList();
  }

  List<RunFile> finishRuns() throws IOException {
    if (store.getCachedBytes() > 0) {
      writeRun();
    }
    return store.getRuns();
  }

  private void writeRun() throws IOException {
    String name = attempt.getRunName(task, store.getRuns().size());
    try (DiskFile file = Transfers.openFile(directory.resolve(name))) {
      store.flushChanges(name, file);
      attempt.getStore().upload(name, file);
    }
  }
}
