package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.util.function.Predicate;

/**
 * Bytes of a run that are read and verified together.
 *
 * @param firstBlock the block from which a copy is invalid if this range of it is corrupt
 */
public record RunRange(int position, int length, int firstBlock, Predicate<Bytes> isIntact) {
  /** Reads ranges of one run. */
  @FunctionalInterface
  public interface Reader {
    /** Returns the verified content of {@code range}, in {@code buffer} if it fits. */
    Bytes read(RunRange range, byte[] buffer) throws IOException;

    default Bytes read(RunRange range) throws IOException {
      return read(range, Bytes.EMPTY.array());
    }
  }

  /** Returns this range together with {@code next}, which follows it directly. */
  public RunRange append(RunRange next) {
    return new RunRange(
        position,
        length + next.length,
        firstBlock,
        content ->
            content.length() == length + next.length
                && isIntact.test(new Bytes(content.array(), content.offset(), length))
                && next.isIntact.test(
                    new Bytes(content.array(), content.offset() + length, next.length)));
  }

  /** Returns {@code buffer} if the range fits in it, and otherwise a new array. */
  public byte[] fitBuffer(byte[] buffer) {
    return length <= buffer.length ? buffer : new byte[length];
  }

  /** Returns {@code content} if it is an intact copy of the range. */
  public Bytes verifyContent(Bytes content, String runName) throws IOException {
    if (!isIntact.test(content)) {
      throw new IOException("checksum mismatch in " + runName + " after position " + position);
    }
    return content;
  }
}
