package dev.ebb.gateway.batch;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.gateway.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the uncompressed records of one batch, without copying keys and values. */
final class RecordParser {
  private static final int MIN_RECORD_BYTES = 7;
  private static final int MIN_HEADER_BYTES = 2;
  private static final int HEAP_BYTES_PER_RECORD_OR_HEADER = 80;

  private final BatchHeader header;
  private final byte[] array;
  private final int limit;
  private final int sizeBytes;
  private int position;
  private int remainingHeaderCount = Limits.MAX_HEADERS_PER_BATCH;

  RecordParser(BatchHeader header, Bytes records) {
    this.header = header;
    this.array = records.array();
    this.position = records.offset();
    sizeBytes = records.length();
    this.limit = records.offset() + records.length();
  }

  List<Message> parseRecords() {
    int recordCount = header.recordCount();
    int maxRecordCount =
        Math.min(Limits.MAX_RECORDS_PER_BATCH, (limit - position) / MIN_RECORD_BYTES);
    var messages = new RecordList(array, checkRange("record count", recordCount, maxRecordCount));
    for (int i = 0; i < recordCount; i++) {
      parseRecord(messages, i);
    }
    if (position != limit) {
      throw new DecodingException(
          (limit - position) + " bytes follow the " + recordCount + " declared records");
    }
    return messages;
  }

  /**
   * Returns the memory that the records take once they are read, with the bytes that they refer to.
   */
  long estimateHeapBytes() {
    int objectCount = header.recordCount() + Limits.MAX_HEADERS_PER_BATCH - remainingHeaderCount;
    return sizeBytes + (long) objectCount * HEAP_BYTES_PER_RECORD_OR_HEADER;
  }

  private void parseRecord(RecordList messages, int index) {
    long declaredLength = readVarlong();
    int start = position;
    readByte(); // The attributes are unused.
    long timestampDeltaMs = readVarlong();
    readVarlong(); // The offset delta is implied by the order.
    long keyRange = readRange();
    long valueRange = readRange();
    long headerCount = readVarlong();
    if (headerCount != 0) {
      messages.setHeaders(index, parseHeaders(headerCount));
    }
    if (position - start != declaredLength) {
      throw new DecodingException(
          "a record declares length " + declaredLength + ", but has " + (position - start));
    }
    long timestampMs =
        header.hasLogAppendTime()
            ? header.maxTimestampMs()
            : header.baseTimestampMs() + timestampDeltaMs;
    messages.setRecord(index, keyRange, valueRange, timestampMs);
  }

  private List<Message.Header> parseHeaders(long headerCount) {
    int maxHeaderCount = Math.min(remainingHeaderCount, (limit - position) / MIN_HEADER_BYTES);
    var headers = new Message.Header[checkRange("header count", headerCount, maxHeaderCount)];
    remainingHeaderCount -= headers.length;
    for (int i = 0; i < headers.length; i++) {
      Bytes name = readBytes();
      if (name == null) {
        throw new DecodingException("a record header has a null name");
      }
      headers[i] = new Message.Header(name.decodeUtf8(), readBytes());
    }
    return List.of(headers);
  }

  private @Nullable Bytes readBytes() {
    return RecordList.unpackRange(array, readRange());
  }

  private long readRange() {
    long length = readVarlong();
    if (length < 0) {
      return RecordList.NULL_RANGE;
    }
    int start = position;
    position += checkRange("field length", length, limit - position);
    return RecordList.packRange(start, position - start);
  }

  /** Reads a zigzag varint. Nearly all have one or two bytes, so these cases avoid the loop. */
  private long readVarlong() {
    int start = position;
    long bits;
    if (start < limit && array[start] >= 0) {
      bits = array[start];
      position = start + 1;
    } else if (start + 1 < limit && array[start + 1] >= 0) {
      bits = (array[start] & 0x7f) | array[start + 1] << 7;
      position = start + 2;
    } else {
      bits = readVarintBits();
    }
    return (bits >>> 1) ^ -(bits & 1);
  }

  private long readVarintBits() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      long next = readByte();
      bits |= (next & 0x7f) << shift;
      if (next >= 0) {
        return bits;
      }
    }
    throw new DecodingException("a varint is longer than 10 bytes");
  }

  private byte readByte() {
    if (position == limit) {
      throw new DecodingException("the batch ends before its last declared record does");
    }
    return array[position++];
  }

  private static int checkRange(String name, long value, int maxValue) {
    if (value < 0 || value > maxValue) {
      throw new DecodingException(name + " " + value + " is not between 0 and " + maxValue);
    }
    return (int) value;
  }
}
