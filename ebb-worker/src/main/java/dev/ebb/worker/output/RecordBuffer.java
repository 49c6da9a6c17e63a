package dev.ebb.worker.output;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/**
 * The encoded records that the current block has sent to one destination, each after its length.
 */
public final class RecordBuffer {
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  /** Receives consecutive records. */
  @FunctionalInterface
  public interface RunConsumer {
    void accept(int recordCount, Bytes records);
  }

  private Encoder buffer;
  private int recordCount;

  public RecordBuffer() {
    buffer = new Encoder();
  }

  RecordBuffer(int initialBytes) {
    buffer = new Encoder(initialBytes);
  }

  public void append(Encoder record) {
    buffer.writeVarLong(record.getSize());
    buffer.writeRaw(record.getArray(), 0, record.getSize());
    recordCount++;
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /** Empties the buffer into runs that exceed {@code runBytes} by at most one record. */
  public void drain(int runBytes, RunConsumer consumer) {
    var decoder = new Decoder(buffer.asBytes());
    int start = 0;
    while (decoder.getRemaining() > runBytes) {
      int count = 0;
      int end = start;
      for (; end - start < runBytes; count++) {
        decoder.readBytes();
        end = buffer.getSize() - decoder.getRemaining();
      }
      consumer.accept(count, copyRange(start, end));
      recordCount -= count;
      start = end;
    }
    if (recordCount > 0) {
      consumer.accept(recordCount, copyRange(start, buffer.getSize()));
    }
    recordCount = 0;
    if (buffer.getArray().length > MAX_RETAINED_BYTES) {
      buffer = new Encoder();
    }
    buffer.clear();
  }

  private Bytes copyRange(int start, int end) {
    return Bytes.wrap(Arrays.copyOfRange(buffer.getArray(), start, end));
  }
}
