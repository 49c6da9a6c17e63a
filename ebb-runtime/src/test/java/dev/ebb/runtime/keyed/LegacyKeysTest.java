package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.compat.FirstRelease;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The keys have an unpaired surrogate, for which release 0.1.0 wrote a question mark. */
class LegacyKeysTest {
  private static final Duration TTL = Duration.ofSeconds(100);
  private static final ValueState.Descriptor<String> VALUE =
      new ValueState.Descriptor<>("value", Codecs.STRING, "");
  private static final ListState.Descriptor<Integer> LIST =
      new ListState.Descriptor<>("list", Codecs.INT);
  private static final MapState.Descriptor<String, Integer> MAP =
      new MapState.Descriptor<>("map", Codecs.STRING, Codecs.INT);
  private static final BlobState.Descriptor<String> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.STRING);
  private static final String LARGE_TEXT = "x".repeat(500);

  private final ColdStates states = new ColdStates();
  private BatchKeys keys;
  private StateExpiry expiry;
  private StageState stage;
  private StageTimers timers;
  private long timeMs = 1_000_000;

  LegacyKeysTest() {
    openStage();
  }

  @Test
  void findsEachKindOfStateByItself() {
    runInFirstRelease("small\ud800", _ -> stage.getHandle(VALUE).set("a"));
    runInFirstRelease("large\ud800", _ -> stage.getHandle(VALUE).set(LARGE_TEXT));
    runInFirstRelease(
        "list\ud800", _ -> IntStream.range(0, 40).forEach(stage.getHandle(LIST)::add));
    runInFirstRelease("map\ud800", _ -> stage.getHandle(MAP).put("a", 1));
    upgradeTask();

    assertThat(readValue("small\ud800")).isEqualTo("a");
    assertThat(readValue("large\ud800")).isEqualTo(LARGE_TEXT);
    runWithKey("list\ud800", _ -> assertThat(stage.getHandle(LIST).getAll()).hasSize(40));
    runWithKey("map\ud800", _ -> assertThat(stage.getHandle(MAP).get("a")).isEqualTo(1));
  }

  @Test
  void findsMapKeysAndBlobNames() {
    runInFirstRelease(
        "key",
        _ -> List.of("a\ud800", "b\ud800").forEach(name -> stage.getHandle(MAP).put(name, 1)));
    runInFirstRelease("blob\ud800", _ -> stage.getHandle(BLOBS).put("a\ud800", new byte[3]));
    upgradeTask();

    runWithKey("blob\ud800", _ -> assertThat(readBlobLength("a\ud800")).isEqualTo(3));
    runWithKey(
        "key",
        _ -> {
          MapState<String, Integer> map = stage.getHandle(MAP);
          map.put("b\ud800", map.get("b\ud800") + 1);
          map.put("c\ud800", 3);
          map.remove("a\ud800");
          assertThat(map.getKeys()).containsExactly("c\ud800", "b?");
          assertThat(map.get("b\ud800")).isEqualTo(2);
        });
  }

  @Test
  void keepsNewKeysDistinctAndExactAlsoWithOnlyBlob() {
    upgradeTask();
    runWithKey("new\ud800", _ -> stage.getHandle(VALUE).set("a"));
    runWithKey("new\ud801", _ -> stage.getHandle(VALUE).set("b"));
    runWithKey("new\ud800", _ -> stage.getHandle(BLOBS).put("a", new byte[3]));
    runWithKey("new\ud800", _ -> stage.getHandle(VALUE).clear());

    assertThat(readValue("new\ud801")).isEqualTo("b");
    assertThat(readValue("new?")).isEmpty();
    runWithKey("new\ud800", _ -> assertThat(readBlobLength("a")).isEqualTo(3));
  }

  @Test
  void keepsStateOfKeyThatWasEmptyWithinItsBatch() {
    runInFirstRelease("key\ud800", _ -> stage.getHandle(LIST).add(1));
    upgradeTask();
    runWithKey(
        "key\ud800",
        _ -> {
          stage.getHandle(VALUE).set("a");
          stage.getHandle(LIST).clear();
          stage.getHandle(MAP).put("a", 1);
        });

    assertThat(readValue("key\ud800")).isEqualTo("a");
    runWithKey("key\ud800", _ -> assertThat(stage.getHandle(MAP).size()).isEqualTo(1));
  }

  @Test
  void deletesTimerAndRenewsDeadline() {
    runInFirstRelease(
        "timer\ud800",
        _ -> List.of(1L, 2L).forEach(offsetMs -> timers.add(timeMs + offsetMs, timeMs)));
    runInFirstRelease("ttl\ud800", _ -> stage.getHandle(VALUE.withTtl(TTL)).set("a"));
    upgradeTask();

    runWithKey("timer\ud800", _ -> timers.remove(timeMs + 1));
    StageTimers.Wakeup wakeup = callWithKey("", _ -> timers.takeDueWakeups(timeMs + 1)).getFirst();
    runWithKey((String) wakeup.key(), _ -> assertThat(timers.takeTimer(wakeup)).isEmpty());

    advanceTime(1);
    runWithKey(
        "ttl\ud800",
        _ -> stage.getHandle(VALUE.withTtl(TTL)).set(stage.getHandle(VALUE).get() + "b"));
    advanceTime(TTL.toMillis() - 1);
    assertThat(readValue("ttl\ud800")).isEqualTo("ab");
    advanceTime(1);
    assertThat(readValue("ttl\ud800")).isEmpty();
  }

  @Test
  void findsColdRowsOfLargeBatch() {
    List<String> names = IntStream.range(0, 3000).mapToObj(index -> index + "\ud800").toList();
    names.forEach(
        name ->
            runInFirstRelease(
                name, _ -> stage.getHandle(VALUE).set(name.replace('\ud800', 'x').repeat(20))));
    upgradeTask();

    names.forEach(keys::add);
    var values = new ArrayList<String>();
    IntStream.range(0, names.size())
        .forEach(index -> values.add(callWithIndex(index, _ -> stage.getHandle(VALUE).get())));

    assertThat(states.getWaitCount()).isGreaterThan(1);
    assertThat(values)
        .isEqualTo(names.stream().map(name -> name.replace('\ud800', 'x').repeat(20)).toList());
  }

  @Test
  void usesOnlyExactKeysInOtherTasks() {
    runWithKey("key?", _ -> stage.getHandle(VALUE).set("a"));
    assertThat(readValue("key\ud800")).isEmpty();
  }

  @Test
  void refusesToReshardKeyWhoseShardIsLost() {
    Codec<Object> truncating =
        Format.of(key -> Bytes.encodeUtf8(key.toString().substring(0, 1)).array(), String::new);
    var keyType = KeyType.of(truncating, Object::toString);
    var selector = new ShardSelector();
    TaskState state = states.getState();
    state.getSchemas().markLegacyKeys();
    var resharder =
        new EntryResharder(
            state, state.getTableNames(), LegacyVersions.FIRST_VERSION.layout(), keyType, 2, null);

    for (String key : List.of("a", "ab")) {
      var storeKey = state.beginKey(state.openTable("values"));
      truncating.encode(key, storeKey);
      int shard = selector.selectShard(keyType, key, 1000);
      assertThat(resharder.canMoveEntry(storeKey.asBytes(), shard, 1000))
          .isEqualTo(key.equals("a"));
    }
  }

  @Test
  void refusesToReshardKeyThatItsFormatCannotDecode() {
    Codec<Object> writeOnly =
        Format.of(
            key -> Bytes.encodeUtf8(key.toString()).array(),
            _ -> {
              throw new IllegalStateException("no creator");
            });
    TaskState state = states.getState();
    var resharder =
        new EntryResharder(
            state,
            state.getTableNames(),
            LegacyVersions.FIRST_VERSION.layout(),
            KeyType.of(writeOnly, Object::toString),
            2,
            null);
    var storeKey = state.beginKey(state.openTable("values"));
    writeOnly.encode("a", storeKey);

    assertThatThrownBy(
            () -> resharder.tryMoveEntry(storeKey.asBytes(), Bytes.EMPTY, _ -> OptionalInt.empty()))
        .hasMessage("no creator");
  }

  @Test
  @ExpectedToFail(
      value = "Only in a source's chain does a checkpoint of the second release show its origin",
      withExceptions = AssertionError.class)
  void findsStateOfFirstReleaseInCheckpointOfSecondRelease() {
    runInFirstRelease("key\ud800", _ -> stage.getHandle(VALUE).set("a"));
    runWithKey("other", _ -> stage.getHandle(VALUE).set("b"));
    states.failOver(64 << 20); // The second release does not call markLegacyKeys.
    openStage();
    assertThat(readValue("key\ud800")).isEqualTo("a");
  }

  private void openStage() {
    TaskState state = states.getState();
    keys =
        new BatchKeys(
            state,
            StateUpgrade.readKeyForm(
                state, LegacyVersions.FIRST_VERSION.layout(), LegacyVersions.STRING_KEY));
    expiry = new StateExpiry(state, keys, () -> timeMs, () -> 0);
    stage = new StageState(state, "stage", keys, expiry);
    timers = new StageTimers(state, "stage", keys);
  }

  private void upgradeTask() {
    states.getState().getSchemas().markLegacyKeys();
    states.failOver(64 << 20);
    openStage();
  }

  private void advanceTime(long durationMs) {
    timeMs += durationMs;
    states.runUntilAvailable(
        () -> {
          while (expiry.expireEntries(timeMs)) {
            keys.clear();
          }
        });
  }

  private String readValue(String key) {
    return callWithKey(key, _ -> stage.getHandle(VALUE).get());
  }

  private int readBlobLength(String name) {
    return stage.getHandle(BLOBS).read(name, 0, new byte[0], 0);
  }

  private void runInFirstRelease(String key, Consumer<StageState> call) {
    FirstRelease.emulate(() -> runWithKey(key, call));
  }

  private boolean runWithKey(String key, Consumer<StageState> call) {
    return callWithKey(
        key,
        _ -> {
          call.accept(stage);
          return true;
        });
  }

  private <T> T callWithKey(String key, Function<StageState, T> call) {
    T result = callWithIndex(keys.add(key), call);
    keys.clear();
    return result;
  }

  private <T> T callWithIndex(int keyIndex, Function<StageState, T> call) {
    var results = new ArrayList<T>();
    states.runUntilAvailable(
        () -> {
          try {
            keys.select(keyIndex);
            results.add(call.apply(stage));
            keys.commit();
          } catch (StateUnavailableException e) {
            keys.rollback();
            throw e;
          }
        });
    return results.getLast();
  }
}
