package dev.ebb.runtime.handoff;

import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Handoffs in one array, each with its target. A handoff has its usual encoding, or is a row of a
 * {@link HandoffForm}.
 */
public final class HandoffBuffer {
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  /** The edges of a chain take turns, so a few earlier groups are likely to continue. */
  private static final int MAX_SEARCHED_GROUP_COUNT = 8;

  /** What handoffs have in common. */
  record Group(int targetChain, @Nullable HandoffForm form) {}

  private final List<Group> groups = new ArrayList<>();
  private Encoder records = new Encoder();
  private int[] groupIndexes = {};
  private int[] targetShards = {};

  /** Where each record starts, and then where the last one ends. */
  private int[] offsets = {0};

  private int recordCount;
  private int groupIndex;

  /** Sets what the following records have in common. {@code form} is null for encoded ones. */
  public void beginGroup(int targetChain, @Nullable HandoffForm form) {
    int firstIndex = Math.max(groups.size() - MAX_SEARCHED_GROUP_COUNT, 0);
    for (groupIndex = firstIndex; groupIndex < groups.size(); groupIndex++) {
      Group group = groups.get(groupIndex);
      if (group.targetChain == targetChain && Objects.equals(group.form, form)) {
        return;
      }
    }
    groups.add(new Group(targetChain, form));
  }

  /**
   * Returns the encoder to write the next record to. Without {@link #finishRecord}, that is
   * dropped.
   */
  public Encoder beginRecord() {
    records.truncate(offsets[recordCount]);
    return records;
  }

  public void finishRecord(int targetShard) {
    reserveRecords(1);
    groupIndexes[recordCount] = groupIndex;
    targetShards[recordCount] = targetShard;
    offsets[++recordCount] = records.getSize();
  }

  /** {@code other} has one group. */
  public void addAll(HandoffBuffer other) {
    beginGroup(other.getTargetChain(0), other.findForm(0));
    int first = recordCount;
    int count = other.recordCount;
    int start = offsets[first];
    beginRecord().writeRaw(other.records.getArray(), 0, other.offsets[count]);
    reserveRecords(count);
    Arrays.fill(groupIndexes, first, first + count, groupIndex);
    System.arraycopy(other.targetShards, 0, targetShards, first, count);
    for (int index = 1; index <= count; index++) {
      offsets[first + index] = start + other.offsets[index];
    }
    recordCount += count;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getTargetChain(int index) {
    return groups.get(groupIndexes[index]).targetChain;
  }

  public int getTargetShard(int index) {
    return targetShards[index];
  }

  public void clear() {
    if (records.getArray().length + Integer.BYTES * offsets.length > MAX_RETAINED_BYTES) {
      records = new Encoder();
      groupIndexes = new int[0];
      targetShards = new int[0];
      offsets = new int[1];
    }
    groups.clear();
    recordCount = 0;
  }

  /** Returns the size of all records, which have nothing between them. */
  public int getSizeBytes() {
    return offsets[recordCount];
  }

  /** Returns the records' array, in which eight bytes follow the last. */
  public byte[] getArray() {
    beginRecord().extend(Long.BYTES);
    return records.getArray();
  }

  List<Group> listGroups() {
    return groups;
  }

  int getGroupIndex(int index) {
    return groupIndexes[index];
  }

  public @Nullable HandoffForm findForm(int index) {
    return groups.get(groupIndexes[index]).form;
  }

  int getOffset(int index) {
    return offsets[index];
  }

  public int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  /** Replaces the content of {@code output} by the usual encoding of a handoff, and returns it. */
  public Encoder encodeHandoff(int index, Encoder output) {
    output.clear();
    HandoffForm form = findForm(index);
    if (form == null) {
      output.writeRaw(records.getArray(), offsets[index], getLength(index));
    } else {
      form.encodeHandoff(records.getArray(), offsets[index], output);
    }
    return output;
  }

  private void reserveRecords(int count) {
    if (recordCount + count > targetShards.length) {
      int capacity = 2 * recordCount + count;
      groupIndexes = Arrays.copyOf(groupIndexes, capacity);
      targetShards = Arrays.copyOf(targetShards, capacity);
      offsets = Arrays.copyOf(offsets, capacity + 1);
    }
  }
}
