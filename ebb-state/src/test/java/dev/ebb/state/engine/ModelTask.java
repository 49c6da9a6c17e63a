package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.TestCluster.Node;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.nio.ByteBuffer;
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

/** A task's store, and maps with the content that it and its checkpoints must have. */
final class ModelTask {
  private static final int KEY_COUNT = 1500;

  /** The model's entry for the task's time, which so returns to that of a checkpoint or a cut. */
  private static final int TIME_ID = -1;

  private static final int MAX_TTL = 100;

  private final ModelCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  final TaskId id;
  private final Set<String> listedNames = new HashSet<>();
  Node node;
  int epoch = 1;
  StoreClient client;
  Map<Integer, Bytes> model = new HashMap<>();
  StoredState committedState = new StoredState(List.of(), List.of());
  private Map<Integer, Bytes> committedModel = Map.of();
  CompletableFuture<StoredState> pendingState;
  private Map<Integer, Bytes> pendingModel;

  ModelTask(ModelCluster cluster, int shard) {
    this.cluster = cluster;
    simulation = cluster.simulation;
    random = simulation.getRandom();
    node = cluster.chooseNode();
    id = new TaskId(0, shard);
    client = node.open(id, List.of());
  }

  void runTransactions(int count, boolean obeysBackpressure) {
    long time = getTime() + 1;
    model.put(TIME_ID, Bytes.wrap(Codecs.LONG.toByteArray(time)));
    client.store.setDeadlineReader(
        (array, _, _, offset, length) -> getDeadline(new Bytes(array, offset, length)));
    client.store.advanceExpiryTime(time);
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
      Bytes expected = hideIfExpired(writes.getOrDefault(keyId, model.get(keyId)));
      client.store.preload(createKey(choices.nextInt(KEY_COUNT)));
      switch (choices.nextInt(8)) {
        case 0, 1 -> assertThat(hideIfExpired(client.getNow(key))).isEqualTo(expected);
        case 2 -> assertRangedRead(key, choices.nextInt(80), choices.nextInt(48), expected);
        case 3 -> {
          client.store.remove(key);
          writes.put(keyId, null);
        }
        default -> {
          int maxLength = choices.nextInt(100) == 0 ? 30_000 : choices.nextInt(8) == 0 ? 2500 : 60;
          Bytes value = StoreClient.createValue(choices.nextLong(), choices.nextInt(maxLength));
          if (hasDeadline(value)) {
            ByteBuffer.wrap(value.array()).putLong(getTime() + choices.nextInt(MAX_TTL));
          }
          client.store.put(key, value.array(), 0, value.length());
          writes.put(keyId, value);
        }
      }
    }
  }

  private void assertRangedRead(Encoder key, int offset, int length, Bytes expected) {
    byte[] target = new byte[length];
    int valueLength = client.store.read(key, offset, target, length);
    if (expected == null && valueLength >= 0) {
      assertThat(getDeadline(client.getNow(key))).isLessThanOrEqualTo(getTime());
      return;
    }
    assertThat(valueLength).isEqualTo(expected == null ? -1 : expected.length());
    if (offset <= valueLength) {
      assertThat(target).isEqualTo(Arrays.copyOfRange(expected.array(), offset, offset + length));
    }
  }

  Encoder chooseKey() {
    return createKey(random.nextInt(KEY_COUNT));
  }

  void assertAllKeys() {
    for (int keyId = 0; keyId < KEY_COUNT; keyId++) {
      assertThat(hideIfExpired(client.get(createKey(keyId))))
          .as("key %d", keyId)
          .isEqualTo(hideIfExpired(model.get(keyId)));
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
    committedState = simulation.await(pendingState);
    client.store.confirmCheckpoint(committedState);
    committedModel = pendingModel;
    pendingState = null;
    simulation.getObjectStore().setAvailable(true);
    var garbage = new ArrayList<>(simulation.getObjectStore().listObjects("tasks/" + id + "/"));
    simulation.getObjectStore().listObjects(Bundle.PREFIX).forEach(garbage::add);
    List<String> neededNames = committedState.runs().stream().map(RunFile::objectName).toList();
    assertThat(garbage).containsAll(neededNames);
    garbage.removeAll(neededNames);
    committedState.workingSet().forEach(part -> garbage.remove(part.name()));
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

  void abandonCheckpoint() {
    if (pendingState != null) {
      pendingState.cancel(false);
      pendingState = null;
    }
  }

  void recover() throws IOException {
    if (random.nextBoolean()) {
      finishCheckpoint();
    }
    abandonCheckpoint();
    client.store.close();
    Node peer = random.nextBoolean() ? node : null;
    node = cluster.chooseNode();
    client = node.openInactive(id, ++epoch, committedState.runs(), peer);
    client.store.adoptWorkingSet(committedState.workingSet());
    client.store.activate();
    model = new HashMap<>(committedModel);
  }

  void corruptCheckpointedFile() throws IOException {
    if (!committedState.runs().isEmpty()) {
      RunFile run = cluster.choose(committedState.runs());
      cluster.chooseNode().corruptFile(run, random.nextLong(run.sizeBytes()));
    }
  }

  private long getTime() {
    return model.containsKey(TIME_ID) ? Codecs.LONG.decode(new Decoder(model.get(TIME_ID))) : 0;
  }

  private Bytes hideIfExpired(Bytes value) {
    return value == null || getDeadline(value) <= getTime() ? null : value;
  }

  private static long getDeadline(Bytes value) {
    return hasDeadline(value) ? value.toByteBuffer().getLong() : DeadlineReader.NEVER;
  }

  private static boolean hasDeadline(Bytes value) {
    return value.length() >= Long.BYTES && value.length() % 3 == 0;
  }

  /** Returns keys from empty to 40 kB. */
  private static Encoder createKey(int id) {
    Encoder key = id == 0 ? new Encoder() : StoreClient.encodeKey(id);
    int paddingLength = id == KEY_COUNT / 2 ? 40_000 : id % 23;
    key.writeRaw(new byte[paddingLength], 0, paddingLength);
    return key;
  }
}
