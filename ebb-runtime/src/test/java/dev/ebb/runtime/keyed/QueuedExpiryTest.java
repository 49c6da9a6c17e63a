package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.keyed.compat.QueuedExpiry;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes its entries as the third release did. */
class QueuedExpiryTest {
  private static final Duration TTL = Duration.ofSeconds(100);
  private static final ValueState.Descriptor<Integer> VALUE =
      new ValueState.Descriptor<>("value", Codecs.INT, 0);
  private static final ValueState.Descriptor<Integer> EXPIRING_VALUE = VALUE.withTtl(TTL);
  private static final ListState.Descriptor<String> LIST =
      new ListState.Descriptor<>("list", Codecs.STRING);
  private static final MapState.Descriptor<String, Integer> MAP =
      new MapState.Descriptor<>("map", Codecs.STRING, Codecs.INT);
  private static final BlobState.Descriptor<String> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.STRING);

  private final ColdStates states = new ColdStates();
  private TaskState state;
  private BatchKeys keys;
  private StateExpiry expiry;
  private StageState stage;
  private StateUpgrade upgrade;
  private long timeMs = 1_000_000;

  QueuedExpiryTest() {
    openStage(states.getState());
  }

  @Test
  void expiresValuesWhoseRowsAreCold() {
    int keyCount = 5000;
    setExpiringValues(0, keyCount);
    states.failOver(64 << 20);
    openStage(states.getState());

    advanceTime(TTL.toMillis());

    assertThat(countValues(keyCount)).isZero();
  }

  @Test
  void expiresValuesWhoseWakeupsAnEarlierReleaseLost() {
    int keyCount = 40_000;
    setExpiringValues(0, keyCount / 2);
    states.failOver(64 << 20);
    openStage(states.getState());
    timeMs += 1000;
    setExpiringValues(keyCount / 2 - 100, keyCount - 100);
    states.failOver(64 << 20);
    openStage(states.getState());
    setExpiringValues(keyCount - 200, keyCount);
    var queue = new WakeupQueue(state, QueuedExpiry.QUEUE_NAME);
    while (callWithKey(0, _ -> queue.takeDueChunks(Long.MAX_VALUE - 1, 1) != null)) {}
    keys.clear();
    List<String> releasedTableNames =
        state.getTableNames().stream().map(name -> name.replace("ttl-repaired", "unused")).toList();
    openStage(
        new TaskState(state.getStore(), releasedTableNames, state.getSchemas().takeSnapshot()));

    advanceTime(TTL.toMillis() - 1);
    assertThat(countValues(keyCount)).isEqualTo(keyCount / 2 + 100);
    advanceTime(1);
    assertThat(countValues(keyCount)).isZero();
    assertThat(openUpgrade().hasWork()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsMergedShardsUnlessAllWereRepaired(boolean hasUnrepairedShard) {
    setExpiringValues(0, 1);
    List<String> repaired = state.getTableNames();
    var other = new ArrayList<>(repaired);
    other.removeIf(name -> hasUnrepairedShard && name.equals("ttl-repaired"));

    List<String> merged =
        EntryResharder.mergeTableNames(List.of(repaired, other, List.of("values")));
    openStage(new TaskState(state.getStore(), merged, Map.of()));

    assertThat(upgrade.hasWork()).isEqualTo(hasUnrepairedShard);
  }

  @Test
  void expiresEachListElementAtItsOwnDeadline() {
    record Element(String text, long deadlineMs) {}
    var random = new Random(1);
    var expected = new ArrayList<Element>();
    long ttlMs = 0;
    for (int step = 0; step < 6000; step++) {
      if (random.nextInt(40) == 0) {
        ttlMs = random.nextInt(3) * random.nextInt(1000);
      }
      var descriptor = ttlMs == 0 ? LIST : LIST.withTtl(Duration.ofMillis(ttlMs));
      int choice = random.nextInt(1000);
      if (choice < 2) {
        expected.clear();
        runCall(0, stage -> stage.getHandle(descriptor).clear());
      } else if (choice < 200 && !expected.isEmpty()) {
        String first = callWithKey(0, stage -> stage.getHandle(descriptor).removeFirst());
        assertThat(first).isEqualTo(expected.removeFirst().text);
      } else {
        String text = step + "x".repeat(random.nextInt(120));
        expected.add(new Element(text, ttlMs == 0 ? Long.MAX_VALUE : timeMs + ttlMs));
        runCall(0, stage -> stage.getHandle(descriptor).add(text));
      }
      advanceTime(random.nextInt(10));
      expected.removeIf(element -> element.deadlineMs <= timeMs);

      runCall(
          0,
          stage -> {
            ListState<String> list = stage.getHandle(descriptor);
            assertThat(list.getAll()).isEqualTo(expected.stream().map(Element::text).toList());
            assertThat(list.size()).isEqualTo(expected.size());
            if (!expected.isEmpty()) {
              int index = random.nextInt(expected.size());
              assertThat(list.get(index)).isEqualTo(expected.get(index).text);
            }
          });
    }
    runCall(0, stage -> stage.getHandle(LIST).clear());
    assertThat(countEntries("list/stage/list")).isZero();
  }

  @Test
  void newEntryDoesNotInheritTheDeadlineOfARemovedOne() {
    runCall(
        0,
        stage -> {
          stage.getHandle(EXPIRING_VALUE).set(1);
          stage.getHandle(EXPIRING_VALUE).clear();
          stage.getHandle(MAP.withTtl(TTL)).put("kept", 1);
          stage.getHandle(MAP.withTtl(TTL)).put("removed", 1);
          stage.getHandle(MAP.withTtl(TTL)).remove("removed");
          stage.getHandle(BLOBS.withTtl(TTL)).put("removed", new byte[1]);
          stage.getHandle(BLOBS.withTtl(TTL)).remove("removed");
        });
    runCall(
        0,
        stage -> {
          stage.getHandle(VALUE).set(2);
          stage.getHandle(MAP).put("kept", 2);
          stage.getHandle(MAP).put("removed", 2);
          stage.getHandle(BLOBS).put("removed", new byte[2]);
        });

    advanceTime(TTL.toMillis());

    runCall(
        0,
        stage -> {
          assertThat(stage.getHandle(VALUE).get()).isEqualTo(2);
          assertThat(stage.getHandle(MAP).getKeys()).containsExactly("removed");
          assertThat(stage.getHandle(BLOBS).read("removed", 0, new byte[0], 0)).isEqualTo(2);
        });
  }

  private void setExpiringValues(int firstKey, int endKey) {
    for (int key = firstKey; key < endKey; key++) {
      runCall(key, stage -> stage.getHandle(EXPIRING_VALUE).set(1));
    }
    keys.clear();
  }

  private int countEntries(String tableName) {
    PrefixScan scan =
        state
            .getStore()
            .openScan(Bytes.wrap(state.beginKey(state.openTable(tableName)).toByteArray()));
    int count = 0;
    while (!scan.isFinished()) {
      count += scan.readEntries().size();
    }
    return count;
  }

  private int countValues(int keyCount) {
    return IntStream.range(0, keyCount)
        .map(key -> callWithKey(key, stage -> stage.getHandle(VALUE).get()))
        .sum();
  }

  private long advanceTime(long durationMs) {
    timeMs += durationMs;
    states.runUntilAvailable(
        () -> {
          upgrade.continueWork(expiry.getQueued(), () -> false);
          while (expiry.expireEntries(timeMs)) {}
        });
    return timeMs;
  }

  @SuppressWarnings("unchecked")
  private void openStage(TaskState newState) {
    state = newState;
    upgrade = openUpgrade();
    keys =
        new BatchKeys(
            state,
            new QueuedKeyForm(new CanonicalKeys(state, (Codec<Object>) (Codec<?>) Codecs.STRING)));
    expiry = new StateExpiry(state, keys, () -> timeMs, () -> 0);
    stage = new StageState(state, "stage", keys, expiry);
  }

  private StateUpgrade openUpgrade() {
    return StateUpgrade.open(
        state, LegacyVersions.FIRST_VERSION, LegacyVersions.STRING_KEY, () -> timeMs);
  }

  private void runCall(int key, Consumer<StageState> call) {
    callWithKey(
        key,
        stage -> {
          call.accept(stage);
          return true;
        });
  }

  private <T> T callWithKey(int key, Function<StageState, T> call) {
    var results = new ArrayList<T>();
    keys.clear();
    keys.select(keys.add(key + " key"));
    states.runUntilAvailable(
        () -> {
          try {
            results.add(call.apply(stage));
          } catch (StateUnavailableException e) {
            keys.rollback();
            throw e;
          }
          keys.commit();
        });
    return results.getFirst();
  }
}
