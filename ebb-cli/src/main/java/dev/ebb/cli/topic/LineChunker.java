package dev.ebb.cli.topic;

import dev.ebb.gateway.rpc.JsonLines;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into chunks of whole lines, without waiting for more input than one line. */
final class LineChunker {
  /** Whole lines, and the number of the first. */
  record Chunk(byte[] text, long firstLineNumber) {}

  static final int MAX_CHUNK_BYTES = 4 * JsonLines.MAX_LINE_BYTES;

  private static final int MIN_TARGET_BYTES = 16 << 10;
  private static final int TARGET_BYTES_PER_LINE = 16;

  /** A chunk that takes twice as long stays well within the server's timeout for a body. */
  private static final Duration TARGET_DURATION = Duration.ofSeconds(1);

  private final InputStream input;
  private final byte[] buffer = new byte[MAX_CHUNK_BYTES];
  private int targetBytes = 4 * MIN_TARGET_BYTES;
  private int length;
  private long lineNumber = 1;
  private boolean isAtEnd;

  /** The duration of a chunk below the target does not show that a larger one would be in time. */
  private boolean wasFull;

  LineChunker(InputStream input) {
    this.input = input;
  }

  /** Sizes the next chunk by the time that the last took, so that a slow link or stage copes. */
  void adaptSize(Duration lastDuration) {
    double factor =
        Math.min(
            wasFull ? 2 : 1,
            (double) TARGET_DURATION.toNanos() / Math.max(1, lastDuration.toNanos()));
    targetBytes = Math.clamp((long) (factor * targetBytes), MIN_TARGET_BYTES, buffer.length);
  }

  /** Returns null at the end of the input. A line that exceeds the buffer is cut. */
  @Nullable Chunk readChunk() throws IOException {
    int maxLineCount = Math.min(JsonLines.MAX_RECORD_COUNT, targetBytes / TARGET_BYTES_PER_LINE);
    int scannedLength = 0;
    int lineCount = 0;
    int chunkLength = 0;
    while (true) {
      while (scannedLength < length && lineCount < maxLineCount && chunkLength < targetBytes) {
        if (buffer[scannedLength++] == '\n') {
          lineCount++;
          chunkLength = scannedLength;
        }
      }
      boolean isFull =
          length == buffer.length || lineCount == maxLineCount || chunkLength >= targetBytes;
      if (isFull || isAtEnd || (lineCount > 0 && input.available() == 0)) {
        wasFull = isFull;
        return length == 0 ? null : takeChunk(lineCount == 0 ? length : chunkLength, lineCount);
      }
      int readCount = input.read(buffer, length, buffer.length - length);
      isAtEnd = readCount < 0;
      length += Math.max(0, readCount);
    }
  }

  private Chunk takeChunk(int chunkLength, int lineCount) {
    var chunk = new Chunk(Arrays.copyOf(buffer, chunkLength), lineNumber);
    lineNumber += lineCount;
    length -= chunkLength;
    System.arraycopy(buffer, chunkLength, buffer, 0, length);
    return chunk;
  }
}
