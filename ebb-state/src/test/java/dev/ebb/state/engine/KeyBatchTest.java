package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.cache.NativeCells;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch holds addresses and links, while entries are replaced, moved and evicted. */
final class KeyBatchTest {
  private static final int CACHE_BYTES = 128 << 10;
  private static final int ROW_COUNT = 300;
  private static final int BATCH_SIZE = 40;

  private final TestCluster cluster = new TestCluster(1);
  private final StoreClient client = cluster.addNode(CACHE_BYTES).open(TASK, List.of());
  private final KeyBatch batch = client.store.createKeyBatch();
  private final Map<Integer, Bytes> model = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesModelThroughRollbacksAndEvictions(long seed) {
    var random = new SplittableRandom(seed);
    for (int round = 0; round < 300; round++) {
      int[] rows = random.ints(BATCH_SIZE, 0, random.nextBoolean() ? 10 : ROW_COUNT).toArray();
      beginBatch(rows);
      int link = random.nextInt(3);
      batch.prefetchLinks(link);
      for (int index = 0; index < rows.length; index++) {
        runCall(index, rows[index], link, random.nextLong());
      }
      if (round % 20 == 0) {
        client.checkpoint();
      }
    }
    model.forEach((id, value) -> assertThat(readStored(id)).isEqualTo(value));
  }

  @Test
  void findsAndOverwritesACellAtItsAddress() {
    client.runTransaction(
        () -> client.store.put(encodeKey(0), new byte[] {1, (byte) 0x82, 9, 5, 1, 2, 9, 6}, 0, 8));
    beginBatch(0, 1);
    long cell = batch.findCell(0, Cells.createHeader(1, 0));

    assertThat(batch.findCell(0, Cells.createHeader(257, 0))).isEqualTo(cell - 4);
    assertThat(batch.findCell(0, Cells.createHeader(2, 0))).isEqualTo(KeyBatch.NO_CELL);
    assertThat(batch.findCell(1, Cells.createHeader(1, 0))).isEqualTo(KeyBatch.NOT_CACHED);
    assertThat(batch.tryPrepareOverwrite(0, cell + 3, 1)).isTrue();
    NativeCells.setByte(cell + 3, (byte) 7);
    assertThat(client.getNow(encodeKey(0)).toByteArray()).endsWith(9, 7);
    client.store.rollback();
    assertThat(readStored(0).toByteArray()).endsWith(9, 6);
  }

  @Test
  void readsThroughALinkOnlyWithItsTagAndKeySuffix() {
    client.putRange(0, 3, 10);
    beginBatch(0);
    batch.prefetchLinks(0);
    batch.updateLink(0, 0, /* tag= */ 5, encodeKey(1), 0);
    Bytes expected = readStored(1);
    byte[] content = new byte[10];

    assertThat(batch.tryReadLinked(0, 0, 4, encodeKey(1), 0, content, 10))
        .isEqualTo(KeyBatch.NOT_LINKED);
    assertThat(batch.tryReadLinked(0, 0, 5, encodeKey(2), 0, content, 10))
        .isEqualTo(KeyBatch.NOT_LINKED);
    assertThat(batch.tryReadLinked(0, 0, 5, encodeKey(1), 0, content, 10)).isEqualTo(10);
    assertThat(Bytes.wrap(content)).isEqualTo(expected);
    client.putRange(1, 2, 500);
    assertThat(batch.tryReadLinked(0, 0, 5, encodeKey(1), 0, content, 10))
        .as("the target has been replaced")
        .isEqualTo(KeyBatch.NOT_LINKED);
  }

  @Test
  void reportsWhetherALinkPredictedTheEntry() {
    client.putRange(0, 3, 10);
    beginBatch(0);
    batch.prefetchLinks(0);
    batch.updateLink(0, 0, /* tag= */ 0, encodeKey(1), 0);

    assertThat(batch.updateLink(0, 0, /* tag= */ 0, encodeKey(1), 0)).isTrue();
    assertThat(batch.updateLink(0, 0, /* tag= */ 0, encodeKey(2), 0)).isFalse();
    assertThat(batch.updateLink(0, 0, /* tag= */ 0, encodeKey(2), Integer.MAX_VALUE)).isTrue();
    batch.prefetchLinks(0);
    client.assertRange(0, 3, 10);
  }

  private void beginBatch(int... ids) {
    batch.clear();
    batch.getKeys().reserveIndexes(ids.length);
    for (int index = 0; index < ids.length; index++) {
      batch.getKeys().beginKey().writeVarLong(ids[index]);
      batch.getKeys().finishKey(index);
    }
    batch.findKeys(0, ids.length);
  }

  /** Changes the row, reads and changes an entry that it links to, and may undo all of it. */
  private void runCall(int index, int row, int link, long seed) {
    client.awaitWritable();
    var writes = new HashMap<Integer, Bytes>();
    client.runTransaction(
        () -> {
          writes.clear();
          var random = new SplittableRandom(seed);
          for (int count = random.nextInt(4); count > 0; count--) {
            Bytes expected = writes.getOrDefault(row, model.getOrDefault(row, Bytes.EMPTY));
            writes.put(row, changeRow(index, expected, random));
          }
          int target = ROW_COUNT + 2 * row + (random.nextInt(8) == 0 ? 1 : 0);

          batch.updateLink(index, link, /* tag= */ 0, encodeKey(target), random.nextInt(3000));
          assertThat(client.getNow(encodeKey(target))).isEqualTo(model.get(target));
          if (random.nextInt(4) == 0) {
            Bytes value = createValue(seed, 1 + random.nextInt(1000));
            client.store.put(encodeKey(target), value.array(), 0, value.length());
            writes.put(target, value);
          }
          if (random.nextInt(5) == 0) {
            client.store.rollback();
            writes.clear();
          }
        });
    model.putAll(writes);
  }

  private Bytes changeRow(int index, Bytes expected, SplittableRandom random) {
    int length = batch.tryOpenCachedValue(index);
    length = length == KeyBatch.NOT_CACHED ? batch.openValue(index) : length;
    byte[] content = new byte[length];
    batch.copyRange(0, length, content, 0);
    assertThat(new Bytes(content, 0, length)).isEqualTo(expected);

    int offset = random.nextInt(length + 1);
    int end = random.nextInt(offset, length + 1);
    int newLength = random.nextBoolean() ? end - offset : random.nextInt(50);
    var part = new Encoder();
    part.writeRaw(createValue(random.nextLong(), newLength).array(), 0, newLength);
    batch.replaceRange(offset, end - offset, part);
    var changed = new Encoder();
    changed.writeRaw(content, 0, offset);
    changed.writeRaw(part.getArray(), 0, newLength);
    changed.writeRaw(content, end, length - end);
    return changed.asBytes();
  }

  private Bytes readStored(int id) {
    Bytes value = client.get(encodeKey(id));
    return value == null ? Bytes.EMPTY : value;
  }
}
