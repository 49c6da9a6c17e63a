package dev.ebb.worker.output;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * The encoded records that the current block has sent to one destination, each after its length.
 */
public final class RecordBuffer {
  /** The array leaves with the records, and the next starts at about their size, up to this. */
  private static final int MAX_INITIAL_BYTES = 64 << 10;

  /** Receives consecutive records. */
  @FunctionalInterface
  public interface RunConsumer {
    void accept(int recordCount, Bytes records);
  }

  private Encoder buffer = new Encoder(0);
  private int nextCapacity;
  private int recordCount;

  public void append(Encoder record) {
    if (recordCount == 0) {
      buffer = new Encoder(nextCapacity);
    }
    buffer.writeVarLong(record.getSize());
    buffer.writeRaw(record.getArray(), 0, record.getSize());
    recordCount++;
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /**
   * Empties the buffer into runs that exceed {@code runBytes} by at most one record. No two runs
   * share an array, so that each is freed by itself.
   */
  public void drain(int runBytes, RunConsumer consumer) {
    splitIntoRuns(buffer.asBytes(), recordCount, runBytes, consumer);
    recordCount = 0;
    nextCapacity = Math.min(buffer.getSize() + buffer.getSize() / 4, MAX_INITIAL_BYTES);
    buffer = new Encoder(0);
  }

  private static void splitIntoRuns(
      Bytes records, int recordCount, int runBytes, RunConsumer consumer) {
    Bytes rest = records;
    int restCount = recordCount;
    while (rest.length() > runBytes) {
      var decoder = new Decoder(rest);
      int count = 0;
      for (; rest.length() - decoder.getRemaining() < runBytes; count++) {
        decoder.readBytes();
      }
      var run = new Bytes(rest.array(), rest.offset(), rest.length() - decoder.getRemaining());
      consumer.accept(count, copyRun(run));
      restCount -= count;
      rest = decoder.readRaw(decoder.getRemaining());
    }
    if (restCount > 0) {
      consumer.accept(restCount, restCount == recordCount ? records : copyRun(rest));
    }
  }

  private static Bytes copyRun(Bytes run) {
    return Bytes.wrap(run.toByteArray());
  }
}
