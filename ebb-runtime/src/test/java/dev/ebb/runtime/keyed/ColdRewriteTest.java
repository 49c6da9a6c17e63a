package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ValueState;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.compat.StateUpgrade;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.StateUnavailableException;
import java.util.IntSummaryStatistics;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rewrites the keys of a real store, which fails over to machines without its files. */
class ColdRewriteTest {
  private static final int KEY_COUNT = 3000;
  private static final int BLOB_BYTES = 4096;
  private static final ValueState.Descriptor<Integer> VALUE =
      new ValueState.Descriptor<>("value", Codecs.INT, -1);
  private static final BlobState.Descriptor<Integer> BLOBS =
      new BlobState.Descriptor<>("blobs", Codecs.INT);
  private static final KeyType<Object> KEY_TYPE =
      KeyType.of(
          createFormat(Character.MAX_RADIX).withLegacyCodec(() -> createFormat(10)),
          Object::toString);

  private final ColdStates states = new ColdStates();
  private StateUpgrade upgrade;
  private BatchKeys keys;
  private StateExpiry expiry;
  private StageState stage;

  @BeforeEach
  void writeLegacyState() {
    openVersion(LegacyVersions.FIRST_VERSION);
    forEachKey(
        key -> {
          stage.getHandle(VALUE).set(key);
          stage.getHandle(BLOBS).put(0, new byte[BLOB_BYTES + key]);
        });
  }

  @Test
  void continuesFromEachCheckpoint() {
    Topology first = LegacyVersions.FIRST_VERSION;
    int attemptCount = 0;
    do {
      assertThat(++attemptCount).isLessThanOrEqualTo(3);
      states.failOver(4 << 20);
      openVersion(first.describeAgain(first.layout()));
      for (int step = 0; step < KEY_COUNT; step++) {
        states.runUntilAvailable(() -> upgrade.continueWork(expiry.getQueued(), () -> true));
      }
    } while (upgrade.isRewriting());

    assertThat(attemptCount).isEqualTo(3);
    forEachKey(
        key -> {
          assertThat(stage.getHandle(VALUE).get()).isEqualTo(key);
          assertThat(stage.getHandle(BLOBS).read(0, 0, new byte[0], 0)).isEqualTo(BLOB_BYTES + key);
        });
  }

  @Test
  void scansLargeValuesInBoundedPages() {
    states.failOver(64 << 20);
    TaskState state = states.getState();
    PrefixScan scan =
        state
            .getStore()
            .openScan(
                Bytes.wrap(state.beginKey(state.openTable("blob/stage/blobs")).toByteArray()));
    var pageSizes = new IntSummaryStatistics();

    while (!scan.isFinished()) {
      states.runUntilAvailable(() -> pageSizes.accept(scan.readEntries().size()));
    }

    assertThat(pageSizes.getSum()).isEqualTo(KEY_COUNT);
    assertThat(pageSizes.getMax()).isLessThanOrEqualTo((4 << 20) / BLOB_BYTES);
  }

  private static Format<Object> createFormat(int radix) {
    return Format.ofSlices(
        key -> Bytes.encodeUtf8(Integer.toString((Integer) key, radix)).toByteArray(),
        bytes -> Integer.valueOf(bytes.decodeUtf8(), radix));
  }

  private void openVersion(Topology topology) {
    TaskState state = states.getState();
    state.getSchemas().setLayout(topology.layout());
    upgrade = StateUpgrade.open(state, topology, KEY_TYPE, () -> 0);
    keys = new BatchKeys(state, upgrade.getKeyForm());
    expiry = new StateExpiry(state, keys, () -> 0, () -> 0);
    stage = new StageState(state, "stage", keys, expiry);
  }

  private void forEachKey(IntConsumer call) {
    for (int key = 0; key < KEY_COUNT; key++) {
      keys.select(keys.add(key));
      states.runUntilAvailable(
          () -> {
            try {
              call.accept((Integer) keys.getCurrent());
            } catch (StateUnavailableException e) {
              keys.rollback();
              throw e;
            }
            keys.commit();
          });
      keys.clear();
    }
  }
}
