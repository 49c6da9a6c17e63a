package dev.ebb.worker.operator;

import java.util.Arrays;
import dev.ebb.worker.deploy.Edge;

/**
 * Records on their way from one stage to the next, each with the index of its key and the id of its
 * edge. An instance is used once: a store into a new array skips the fence in the collector's write
 * barrier, which would otherwise be paid twice per record and stage.
 */
final class RecordBatch {
  private Object[] records;
  private int[] keyIndexes;
  private int[] edgeIds = {};
  private int size;

  RecordBatch(int capacity) {
    records = new Object[capacity];
    keyIndexes = new int[capacity];
  }

  /** Adds an output, which has no edge yet. */
  void add(Object record, int keyIndex) {
    reserve(1);
    records[size] = record;
    keyIndexes[size++] = keyIndex;
  }

  void add(Object record, int keyIndex, Edge edge) {
    add(record, keyIndex);
    setEdge(size - 1, edge);
  }

  void addAll(RecordBatch outputs, Edge edge) {
    reserve(outputs.size);
    System.arraycopy(outputs.records, 0, records, size, outputs.size);
    System.arraycopy(outputs.keyIndexes, 0, keyIndexes, size, outputs.size);
    size += outputs.size;
    setEdge(size - outputs.size, edge);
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

  int getEdgeId(int index) {
    return edgeIds[index];
  }

  void truncate(int newSize) {
    size = newSize;
  }

  private void setEdge(int startIndex, Edge edge) {
    if (edgeIds.length < size) {
      edgeIds = Arrays.copyOf(edgeIds, records.length);
    }
    for (int index = startIndex; index < size; index++) {
      edgeIds[index] = edge.id();
    }
  }

  private void reserve(int count) {
    if (size + count > records.length) {
      grow(size + count);
    }
  }

  private void grow(int minCapacity) {
    int capacity = Math.max(minCapacity, Math.max(4 * size, 16));
    records = Arrays.copyOf(records, capacity);
    keyIndexes = Arrays.copyOf(keyIndexes, capacity);
  }
}
