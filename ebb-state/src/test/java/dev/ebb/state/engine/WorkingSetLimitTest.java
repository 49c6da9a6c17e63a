package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkingSetLimitTest {
  private static final int KEY_BYTES = 16 << 10;

  private final AtomicLong workerHeapBytes = new AtomicLong();

  @Test
  void tasksShareOneHeapLimitUntilTheyClose() {
    List<WorkingSet> sets =
        Stream.generate(() -> new WorkingSet(workerHeapBytes)).limit(4).toList();

    long keyBytes = sets.stream().mapToLong(WorkingSetLimitTest::fillSet).sum();
    assertThat(keyBytes)
        .isBetween(WorkingSet.MAX_WORKER_HEAP_BYTES * 9 / 10, WorkingSet.MAX_WORKER_HEAP_BYTES);

    sets.getFirst().close();
    assertThat(fillSet(sets.getLast())).isPositive();

    sets.forEach(WorkingSet::close);
    assertThat(workerHeapBytes).hasValue(0);
  }

  /** Returns the size of the added keys. */
  private static long fillSet(WorkingSet set) {
    int keyCount = 0;
    while (set.addEntry(createEntry(keyCount)) > 0) {
      keyCount++;
    }
    return (long) keyCount * KEY_BYTES;
  }

  private static EntryCursor createEntry(int index) {
    var encoder = new Encoder();
    EntryCursor.writeHeader(encoder, KEY_BYTES, /* valueLength= */ 0);
    encoder.writeRaw(ByteBuffer.allocate(KEY_BYTES).putInt(index).array(), 0, KEY_BYTES);
    var entry = new EntryCursor();
    entry.reset(encoder.getArray(), 0, encoder.getSize());
    entry.advance();
    return entry;
  }
}
