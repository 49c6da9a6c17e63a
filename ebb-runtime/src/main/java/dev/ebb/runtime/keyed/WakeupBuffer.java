package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/**
 * The wakeups that a batch's calls have added. Most share a few times, so adding them to their
 * queue together saves a read and a write for each.
 */
final class WakeupBuffer {
  private final BatchKeys keys;
  private final LongArrayList dueTimesMs = new LongArrayList();
  private final IntArrayList offsets = IntArrayList.of(0);
  private Encoder content = new Encoder();

  /** The last transaction that has added a wakeup, and the index of its first one. */
  private long transactionNumber = -1;

  private int transactionStart;

  WakeupBuffer(BatchKeys keys) {
    this.keys = keys;
    keys.addRollbackListener(this::undoTransaction);
  }

  boolean isEmpty() {
    return dueTimesMs.isEmpty();
  }

  long getSizeBytes() {
    return content.getSize() + (long) (Long.BYTES + Integer.BYTES) * dueTimesMs.size();
  }

  void addWakeup(long dueTimeMs, Encoder wakeup) {
    if (transactionNumber != keys.getTransactionNumber()) {
      transactionNumber = keys.getTransactionNumber();
      transactionStart = dueTimesMs.size();
    }
    content.writeRaw(wakeup.getArray(), 0, wakeup.getSize());
    offsets.add(content.getSize());
    dueTimesMs.add(dueTimeMs);
  }

  /** Moves the wakeups to {@code queue}, and commits. They stay if a read misses. */
  void moveWakeups(WakeupQueue queue) {
    queue.prefetchBuckets(dueTimesMs);
    int[] order = new int[dueTimesMs.size()];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(
        order, (left, right) -> Long.compare(dueTimesMs.getLong(left), dueTimesMs.getLong(right)));
    for (int start = 0, end; start < order.length; start = end) {
      long dueTimeMs = dueTimesMs.getLong(order[start]);
      end = start + 1;
      while (end < order.length && dueTimesMs.getLong(order[end]) == dueTimeMs) {
        end++;
      }
      queue.addAll(dueTimeMs, listWakeups(order, start, end));
    }
    keys.commit();
    truncate(0);
    if (content.getArray().length > ScratchBuffers.MAX_RETAINED_BYTES) {
      content = new Encoder();
      dueTimesMs.trim();
      offsets.trim();
    }
  }

  private List<Bytes> listWakeups(int[] order, int start, int end) {
    return new AbstractList<>() {
      @Override
      public Bytes get(int index) {
        int offset = offsets.getInt(order[start + index]);
        return new Bytes(
            content.getArray(), offset, offsets.getInt(order[start + index] + 1) - offset);
      }

      @Override
      public int size() {
        return end - start;
      }
    };
  }

  private void undoTransaction() {
    if (transactionNumber == keys.getTransactionNumber()) {
      truncate(transactionStart);
    }
  }

  private void truncate(int count) {
    dueTimesMs.size(count);
    offsets.size(count + 1);
    content.truncate(offsets.getInt(count));
  }
}
