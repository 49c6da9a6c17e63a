package dev.ebb.runtime.handoff;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** A counting sort of handoffs by their target, whose time does not grow with the shard count. */
final class TargetSorter {
  /** Receives one target's handoffs, which are at {@code indexes} from start to end. */
  @FunctionalInterface
  interface TargetConsumer {
    void acceptTarget(int[] indexes, int start, int end);
  }

  private final IntArrayList usedSlots = new IntArrayList();

  /** Each target's count, and then its next position. All are 0 between two sorts. */
  private int[] cursorsBySlot = {};

  private int[] slotsByRecord = {};
  private int[] indexes = {};

  /** Passes on the targets in the order of their first records, and each one's records in order. */
  void sortByTarget(HandoffBuffer handoffs, TargetConsumer consumer) {
    int recordCount = handoffs.getRecordCount();
    if (recordCount > indexes.length) {
      indexes = new int[2 * recordCount];
      slotsByRecord = new int[2 * recordCount];
    }
    countRecords(handoffs);
    int[] cursors = cursorsBySlot;
    for (int index = 0, start = 0; index < usedSlots.size(); index++) {
      int count = cursors[usedSlots.getInt(index)];
      cursors[usedSlots.getInt(index)] = start;
      start += count;
    }
    for (int index = 0; index < recordCount; index++) {
      indexes[cursors[slotsByRecord[index]]++] = index;
    }
    for (int index = 0, start = 0; index < usedSlots.size(); index++) {
      int end = cursors[usedSlots.getInt(index)];
      cursors[usedSlots.getInt(index)] = 0;
      consumer.acceptTarget(indexes, start, end);
      start = end;
    }
  }

  long getSizeBytes() {
    return Integer.BYTES * (cursorsBySlot.length + 2L * indexes.length);
  }

  /** Each chain among the targets gets a range of slots, one for each shard. */
  private void countRecords(HandoffBuffer handoffs) {
    int recordCount = handoffs.getRecordCount();
    int shardCount = 0;
    for (int index = 0; index < recordCount; index++) {
      shardCount = Math.max(shardCount, handoffs.getTargetShard(index) + 1);
    }
    List<HandoffBuffer.Group> groups = handoffs.listGroups();
    var chains = new IntArrayList();
    int[] firstSlotsByGroup = new int[groups.size()];
    for (int index = 0; index < firstSlotsByGroup.length; index++) {
      int chain = groups.get(index).targetChain();
      if (!chains.contains(chain)) {
        chains.add(chain);
      }
      firstSlotsByGroup[index] = shardCount * chains.indexOf(chain);
    }
    if (shardCount * chains.size() > cursorsBySlot.length) {
      cursorsBySlot = new int[2 * shardCount * chains.size()];
    }
    usedSlots.clear();
    for (int index = 0; index < recordCount; index++) {
      int slot = firstSlotsByGroup[handoffs.getGroupIndex(index)] + handoffs.getTargetShard(index);
      slotsByRecord[index] = slot;
      if (cursorsBySlot[slot]++ == 0) {
        usedSlots.add(slot);
      }
    }
  }
}
