package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateExport;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.TestCluster.Node;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares stores with maps under random transactions, checkpoints, migrations and faults. */
final class StateModelTest {
  private static final int KEY_COUNT = 1500;
  private static final int STEP_COUNT = 250;

  private final List<Node> nodes = new ArrayList<>();
  private TestCluster cluster;
  private Simulation simulation;
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesMatchTheModel(long seed) throws IOException {
    cluster = new TestCluster(seed);
    simulation = cluster.simulation;
    random = simulation.getRandom();
    for (long cacheBytes : new long[] {8 << 10, 128 << 10, 2 << 20}) {
      nodes.add(cluster.addNode(cacheBytes));
      nodes.getLast().getDisk().setCacheMissPeriod(random.nextInt(4));
    }
    List<ModelTask> tasks = List.of(new ModelTask(0), new ModelTask(1), new ModelTask(2));

    for (int step = 0; step < STEP_COUNT; step++) {
      ModelTask task = choose(tasks);
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> task.startCheckpoint();
        case 3 -> task.recover();
        case 4 -> task.migrate();
        case 5 -> task.corruptCheckpointedFile();
        case 6 -> interruptObjectStore();
        case 7 -> simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
        default -> task.runTransactions(random.nextInt(200), true);
      }
      // Its wait lets all background work finish, so half of the seeds leave it out.
      if (seed % 2 == 1 && step % 20 == 0) {
        task.saveWorkingSet();
      }
    }

    for (ModelTask task : tasks) {
      task.assertAllKeys();
      task.finishCheckpoint();
      task.startCheckpoint();
      task.finishCheckpoint();
      task.recover();
      task.assertAllKeys();
      task.client.store.close();
    }
    simulation.runFor(Duration.ofHours(26));
    for (Node node : nodes) {
      assertThat(node.engine.getCachedBytes()).isZero();
      assertThat(node.getDisk().listFiles()).isEmpty();
    }
  }

  private void interruptObjectStore() {
    cluster.setObjectStoreAvailable(false);
    Duration duration = Duration.ofMillis(random.nextInt(3000));
    nodes
        .getFirst()
        .machine
        .getLoop()
        .schedule(duration, () -> cluster.setObjectStoreAvailable(true));
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** Returns keys from empty to 40 kB. */
  private static Encoder createKey(int id) {
    Encoder key = id == 0 ? new Encoder() : StoreClient.encodeKey(id);
    int paddingLength = id == KEY_COUNT / 2 ? 40_000 : id % 23;
    key.writeRaw(new byte[paddingLength], 0, paddingLength);
    return key;
  }

  private final class ModelTask {
    private final TaskId id;
    private final Set<String> listedNames = new HashSet<>();
    private Node node = choose(nodes);
    private int epoch = 1;
    private StoreClient client;
    private Map<Integer, Bytes> model = new HashMap<>();
    private List<RunFile> committedRuns = List.of();
    private List<ObjectRange> workingSet = List.of();
    private Map<Integer, Bytes> committedModel = Map.of();
    private CompletableFuture<StoredState> pendingState;
    private Map<Integer, Bytes> pendingModel;

    ModelTask(int shard) {
      id = new TaskId(0, shard);
      client = node.open(id, List.of());
    }

    void runTransactions(int count, boolean obeysBackpressure) {
      for (int index = 0; index < count; index++) {
        if (obeysBackpressure && index % 16 == 0) {
          client.awaitWritable();
          simulation.runFor(Duration.ofNanos(random.nextInt(1_000_000)));
        }
        long seed = random.nextLong();
        boolean rollsBack = random.nextInt(5) == 0;
        var writes = new HashMap<Integer, Bytes>();
        client.runTransaction(
            () -> {
              writes.clear();
              runOperations(new SplittableRandom(seed), writes);
              if (rollsBack) {
                client.store.rollback();
                writes.clear();
              }
            });
        model.putAll(writes);
      }
    }

    private void runOperations(RandomGenerator choices, Map<Integer, Bytes> writes) {
      for (int remaining = choices.nextInt(1, 8); remaining > 0; remaining--) {
        int keyId = choices.nextInt(choices.nextBoolean() ? 12 : KEY_COUNT);
        Encoder key = createKey(keyId);
        Bytes expected = writes.getOrDefault(keyId, model.get(keyId));
        client.store.preload(createKey(choices.nextInt(KEY_COUNT)));
        switch (choices.nextInt(8)) {
          case 0, 1 -> assertThat(client.getNow(key)).isEqualTo(expected);
          case 2 -> assertRangedRead(key, choices.nextInt(80), choices.nextInt(48), expected);
          case 3 -> {
            client.store.remove(key);
            writes.put(keyId, null);
          }
          default -> {
            int maxLength =
                choices.nextInt(100) == 0 ? 30_000 : choices.nextInt(8) == 0 ? 2500 : 60;
            Bytes value = StoreClient.createValue(choices.nextLong(), choices.nextInt(maxLength));
            client.store.put(key, value.array(), 0, value.length());
            writes.put(keyId, value);
          }
        }
      }
    }

    private void assertRangedRead(Encoder key, int offset, int length, Bytes expected) {
      byte[] target = new byte[length];
      int valueLength = client.store.read(key, offset, target, length);
      assertThat(valueLength).isEqualTo(expected == null ? -1 : expected.length());
      if (offset <= valueLength) {
        assertThat(target).isEqualTo(Arrays.copyOfRange(expected.array(), offset, offset + length));
      }
    }

    void assertAllKeys() {
      for (int keyId = 0; keyId < KEY_COUNT; keyId++) {
        assertThat(client.get(createKey(keyId))).as("key %d", keyId).isEqualTo(model.get(keyId));
      }
    }

    void startCheckpoint() throws IOException {
      finishCheckpoint();
      client.store.prepareCheckpoints(_ -> random.nextInt(8) == 0);
      pendingState = client.startCheckpoint();
      pendingModel = new HashMap<>(model);
    }

    /** Commits the pending checkpoint, and deletes the objects that the store's contract allows. */
    void finishCheckpoint() throws IOException {
      if (pendingState == null) {
        return;
      }
      StoredState state = simulation.await(pendingState);
      committedRuns = state.runs();
      workingSet = state.workingSet();
      committedModel = pendingModel;
      pendingState = null;
      cluster.setObjectStoreAvailable(true);
      var garbage = new ArrayList<>(simulation.getObjectStore().listObjects("tasks/" + id + "/"));
      simulation.getObjectStore().listObjects(Bundle.PREFIX).forEach(garbage::add);
      List<String> neededNames = committedRuns.stream().map(RunFile::objectName).toList();
      assertThat(garbage).containsAll(neededNames);
      garbage.removeAll(neededNames);
      workingSet.forEach(part -> garbage.remove(part.name()));
      for (String name : garbage) {
        if (listedNames.contains(name)
            || (name.startsWith("tasks/") && !name.contains("/" + epoch + "-"))) {
          simulation.getObjectStore().delete(name);
        }
      }
      listedNames.addAll(neededNames);
    }

    void saveWorkingSet() throws IOException {
      simulation.runFor(Duration.ofSeconds(30));
      for (int pass = 0; pass < 3; pass++) {
        assertAllKeys();
      }
      startCheckpoint();
    }

    void recover() throws IOException {
      if (random.nextBoolean()) {
        finishCheckpoint();
      } else if (pendingState != null) {
        pendingState.cancel(false);
      }
      pendingState = null;
      client.store.close();
      Node peer = random.nextBoolean() ? node : null;
      node = choose(nodes);
      client = node.openInactive(id, ++epoch, committedRuns, peer);
      client.store.adoptWorkingSet(workingSet);
      client.store.activate();
      model = new HashMap<>(committedModel);
    }

    void migrate() throws IOException {
      finishCheckpoint();
      CompletableFuture<StateExport> started = client.store.startExport();
      runTransactions(random.nextInt(10), false);
      StateExport export = simulation.await(started);
      Bytes directory = export.omitWorkingSet();
      Node targetNode = choose(nodes);
      StoreClient target = targetNode.openInactive(id, ++epoch, export.getRuns(), node);
      var imported = new CompletableFuture<Boolean>();
      target.store.importWorkingSet(
          directory, (_, step) -> step.run(), () -> imported.complete(true));
      runTransactions(random.nextInt(50), true);
      simulation.await(imported);
      for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
        target.store.importChunk(export.readChunk(random.nextInt(4000)));
        runTransactions(random.nextInt(3), random.nextBoolean());
      }
      if (random.nextInt(4) == 0) {
        target.store.close();
        export.close();
        client.store.setEpoch(epoch);
        return;
      }
      target.importRemainder(export, 4000);
      client.store.close();
      target.store.adoptWorkingSet(export.getWorkingSet());
      target.store.activate();
      client = target;
      node = targetNode;
    }

    void corruptCheckpointedFile() throws IOException {
      if (!committedRuns.isEmpty()) {
        RunFile run = choose(committedRuns);
        choose(nodes).corruptFile(run, random.nextLong(run.sizeBytes()));
      }
    }
  }
}
