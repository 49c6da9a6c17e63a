package dev.ebb.runtime.operator;

import dev.ebb.runtime.call.RecordPositions;
import dev.ebb.runtime.graph.Edge;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records on their way from one stage to the next, each with its position, the index of its key and
 * the id of its edge. An instance is used once: a store into a new array skips the fence in the
 * collector's write barrier, which would otherwise be paid twice per record and stage.
 */
final class RecordBatch {
  private Object[] records;
  private int[] keyIndexes;
  private long[] positions;
  private int commonEdgeId;

  /** Null while all records have {@link #commonEdgeId}. */
  private int @Nullable [] edgeIds;

  /** Null while no record has one. It may end before the batch. */
  private @Nullable RecordOrigin @Nullable [] origins;

  private int size;

  RecordBatch(int capacity) {
    this(new Object[capacity], new int[capacity], new long[capacity], 0);
  }

  /** Creates a batch of outputs, which have no edge yet. */
  RecordBatch(Object[] records, int[] keyIndexes, long[] positions, int size) {
    this.positions = positions;
    this.records = records;
    this.keyIndexes = keyIndexes;
    this.size = size;
  }

  void add(Object record, int keyIndex, long position, Edge edge) {
    reserve(1);
    positions[size] = position;
    keyIndexes[size] = keyIndex;
    records[size++] = record;
    if (edge.id() != commonEdgeId || edgeIds != null) {
      setEdge(size - 1, edge);
    }
  }

  void add(Object record, int keyIndex, long position, Edge edge, @Nullable RecordOrigin origin) {
    add(record, keyIndex, position, edge);
    setOrigin(size - 1, origin);
  }

  void addAll(RecordBatch outputs, Edge edge) {
    reserve(outputs.size);
    for (int index = 0; outputs.origins != null && index < outputs.size; index++) {
      setOrigin(size + index, outputs.findOrigin(index));
    }
    System.arraycopy(outputs.records, 0, records, size, outputs.size);
    System.arraycopy(outputs.keyIndexes, 0, keyIndexes, size, outputs.size);
    System.arraycopy(outputs.positions, 0, positions, size, outputs.size);
    size += outputs.size;
    setEdge(size - outputs.size, edge);
  }

  /** Gives the records consecutive key indexes. */
  void numberKeys(int firstKeyIndex) {
    for (int index = 0; index < size; index++) {
      keyIndexes[index] = firstKeyIndex + index;
    }
  }

  int size() {
    return size;
  }

  Object getRecord(int index) {
    return records[index];
  }

  int getKeyIndex(int index) {
    return keyIndexes[index];
  }

  /** See {@link RecordPositions}. */
  long getPosition(int index) {
    return positions[index];
  }

  /** Distinguishes the copies of a record that reach one stage on several edges. */
  long getPositionOnEdge(int index) {
    return RecordPositions.derivePosition(positions[index], getEdgeId(index));
  }

  @Nullable RecordOrigin findOrigin(int index) {
    return origins == null || index >= origins.length ? null : origins[index];
  }

  void setOrigin(int index, @Nullable RecordOrigin origin) {
    if (origin != null) {
      if (origins == null) {
        origins = new RecordOrigin[records.length];
      } else if (index >= origins.length) {
        origins = Arrays.copyOf(origins, records.length);
      }
      origins[index] = origin;
    }
  }

  int getEdgeId(int index) {
    return edgeIds == null ? commonEdgeId : edgeIds[index];
  }

  /** Returns the capacity for the next batch on the same path, which is likely to be similar. */
  int suggestCapacity() {
    return Math.min(2 * size, ChainExecutor.BATCH_SIZE);
  }

  /** Sets the edge of the records from {@code startIndex} on. */
  void setEdge(int startIndex, Edge edge) {
    if (edgeIds == null) {
      if (startIndex == 0 || edge.id() == commonEdgeId) {
        commonEdgeId = edge.id();
        return;
      }
      edgeIds = new int[records.length];
      Arrays.fill(edgeIds, commonEdgeId);
    } else if (edgeIds.length < size) {
      edgeIds = Arrays.copyOf(edgeIds, records.length);
    }
    Arrays.fill(edgeIds, startIndex, size, edge.id());
  }

  private void reserve(int count) {
    if (size + count > records.length) {
      grow(size + count);
    }
  }

  private void grow(int minCapacity) {
    int capacity = Math.max(minCapacity, Math.max(2 * size, 16));
    records = Arrays.copyOf(records, capacity);
    keyIndexes = Arrays.copyOf(keyIndexes, capacity);
    positions = Arrays.copyOf(positions, capacity);
  }
}
