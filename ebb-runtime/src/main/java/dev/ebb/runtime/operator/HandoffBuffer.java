package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/** Encoded handoffs in one array, each with its target. */
public final class HandoffBuffer {
  private static final int MAX_RETAINED_BYTES = 128 << 10;
  private static final int INTS_PER_RECORD = 3;

  private Encoder records = new Encoder();

  /** Each record's target chain, target shard and length. */
  private int[] headers = {};

  private int headerCount;
  private int sizeBytes;

  /**
   * Returns the encoder to write the next record to. Without {@link #finishRecord}, that is
   * dropped.
   */
  public Encoder beginRecord() {
    records.truncate(sizeBytes);
    return records;
  }

  public void finishRecord(int targetChain, int targetShard) {
    int index = headerCount;
    reserveHeaders(INTS_PER_RECORD);
    headers[index] = targetChain;
    headers[index + 1] = targetShard;
    headers[index + 2] = records.getSize() - sizeBytes;
    headerCount = index + INTS_PER_RECORD;
    sizeBytes = records.getSize();
  }

  public void addAll(HandoffBuffer other) {
    beginRecord().writeRaw(other.records.getArray(), 0, other.sizeBytes);
    sizeBytes += other.sizeBytes;
    reserveHeaders(other.headerCount);
    System.arraycopy(other.headers, 0, headers, headerCount, other.headerCount);
    headerCount += other.headerCount;
  }

  public int getRecordCount() {
    return headerCount / INTS_PER_RECORD;
  }

  /** Returns a view of all records, without anything between them. */
  public Bytes getContent() {
    return new Bytes(records.getArray(), 0, sizeBytes);
  }

  public int getTargetChain(int index) {
    return headers[INTS_PER_RECORD * index];
  }

  public int getTargetShard(int index) {
    return headers[INTS_PER_RECORD * index + 1];
  }

  public int getLength(int index) {
    return headers[INTS_PER_RECORD * index + 2];
  }

  public void clear() {
    if (records.getSize() + Integer.BYTES * headerCount > MAX_RETAINED_BYTES) {
      records = new Encoder();
      headers = new int[0];
    }
    records.clear();
    headerCount = 0;
    sizeBytes = 0;
  }

  private void reserveHeaders(int count) {
    if (headerCount + count > headers.length) {
      headers = Arrays.copyOf(headers, 2 * headerCount + count);
    }
  }
}
