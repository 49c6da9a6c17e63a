package dev.ebb.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.format.EntryCursor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that gets only the changed entries, or only the observed writes, must equal a model. */
class ChangedEntriesTest implements MissListener {
  private static final int KEY_COUNT = 200;
  private static final int COLUMN_BITS = Cells.createHeader(1, 0);

  private final TaskCache cache = new TaskCache(new SharedCache(1 << 20, /* hashSeed= */ 1));
  private final KeyBatch batch = cache.createKeyBatch(/* store= */ null, this);
  private final ChangedEntries changes = cache.getChangedEntries();
  private final Map<Integer, Bytes> model = new HashMap<>();
  private final Map<Integer, Bytes> standby = new HashMap<>();
  private final Map<Integer, Bytes> observed = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deltasAndObservedWritesMatchModel(long seed) {
    var random = new SplittableRandom(seed);
    cache.observeWrites(write -> applyEntries(write, observed));
    for (int round = 0; round < 300; round++) {
      var written = new HashMap<Integer, Bytes>();
      for (int count = random.nextInt(60); count > 0; count--) {
        runTransaction(random, written);
      }
      var delta = new HashMap<Integer, Bytes>();
      changes.takeEntries().forEach(piece -> applyEntries(piece.asBytes(), delta));
      standby.putAll(delta);

      assertThat(delta.keySet()).isSubsetOf(written.keySet());
      assertThat(changes.getByteCount()).isZero();
      assertThat(standby).isEqualTo(model);
      assertThat(observed).isEqualTo(model);
      if (random.nextInt(20) == 0) {
        changes.cleanUnchangedEntries();
        assertThat(cache.getDirtyBytes()).isZero();
      }
    }
  }

  @Override
  public void addMiss(byte[] key, int offset, int length) {}

  @Override
  public void finishMisses() {}

  /** Adds its writes to {@code allWrites}, even if it undoes them. */
  private void runTransaction(SplittableRandom random, Map<Integer, Bytes> allWrites) {
    var writes = new HashMap<Integer, Bytes>();
    int firstId = random.nextInt(KEY_COUNT);
    for (int count = random.nextInt(10) == 0 ? 30 : 1; count > 0; count--) {
      int id = (firstId + random.nextInt(2)) % KEY_COUNT;
      byte[] row = new byte[Cells.HEADER_BYTES + (random.nextInt(8) == 0 ? 120 : 13)];
      random.nextBytes(row);
      Cells.writeHeader(row, 0, Cells.createHeader(1, row.length - Cells.HEADER_BYTES));
      writeRow(id, row);
      writes.put(id, Bytes.wrap(row));
    }
    allWrites.putAll(writes);
    if (random.nextInt(4) == 0) {
      cache.rollback();
    } else {
      cache.commit();
      model.putAll(writes);
    }
  }

  /** Overwrites the row's only cell at its address if that is possible. */
  private void writeRow(int id, byte[] row) {
    batch.clear();
    batch.getKeys().reserveIndexes(1);
    batch.getKeys().beginKey().writeByte(id);
    batch.getKeys().finishKey(0);
    batch.findKeys(0, 1);
    long cell = batch.findCell(0, COLUMN_BITS);
    if (cell > 0
        && (char) NativeCells.getPrefix(cell) == Cells.readHeader(row, 0)
        && batch.tryPrepareOverwrite(0, cell, row.length)) {
      NativeCells.copyFromArray(row, cell, row.length);
    } else {
      cache.write(batch.getKeys().getKey(0), row, 0, row.length);
    }
  }

  private static void applyEntries(Bytes entries, Map<Integer, Bytes> target) {
    var cursor = new EntryCursor();
    cursor.reset(entries.array(), entries.offset(), entries.length());
    while (cursor.advance()) {
      int start = cursor.getValueOffset();
      target.put(
          Byte.toUnsignedInt(cursor.getArray()[cursor.getKeyOffset()]),
          Bytes.wrap(
              Arrays.copyOfRange(cursor.getArray(), start, start + cursor.getValueLength())));
    }
  }
}
