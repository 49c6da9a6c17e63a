package dev.ebb.log.replica;

import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers in a memory file system how far a segment's file was synced, so that a later process
 * can tell a current disk from an old one. Any thread may call it.
 *
 * <p>Only the process that creates a segment acknowledges its entries, so only that one's witness
 * is <i>complete</i>. A witness that cannot be written is deleted, and then shows nothing.
 */
final class SegmentWitness {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWitness.class);

  private static final String PREFIX = "segment-";
  private static final int SIZE_BYTES = Long.BYTES + 1;

  private final String name;
  private @Nullable Disk memory;
  private @Nullable DiskFile file;
  private long endPosition;
  private boolean isComplete;
  private boolean isCreator;

  SegmentWitness(@Nullable Disk memory, long salt) {
    this.memory = memory;
    name = getName(salt);
  }

  /** Deletes the witnesses of all segments but those with {@code salts}. */
  static void retainWitnesses(Disk memory, List<Long> salts) {
    List<String> names = salts.stream().map(SegmentWitness::getName).toList();
    try {
      for (String name : memory.listFiles()) {
        if (name.startsWith(PREFIX) && !names.contains(name)) {
          memory.delete(name);
        }
      }
    } catch (IOException failure) {
      LOG.warn("Cannot delete the witnesses of deleted segments: {}", failure.toString());
    }
  }

  /** Returns the position up to which any process has synced the file, or 0 if that is unknown. */
  synchronized long readEndPosition() {
    try {
      DiskFile opened = getOrOpenFile();
      if (opened != null && opened.getSize() == SIZE_BYTES) {
        var content = ByteBuffer.allocate(SIZE_BYTES);
        opened.read(content, 0);
        endPosition = content.getLong(0);
        isComplete = content.get(Long.BYTES) != 0;
      }
    } catch (IOException failure) {
      logFailure(failure);
    }
    return endPosition;
  }

  /** Returns whether the end that {@link #readEndPosition} has read covers all acknowledgements. */
  synchronized boolean isComplete() {
    return isComplete;
  }

  /** Call it before the first entry of a segment that this process has created for a writer. */
  synchronized void recordCreation(long position) throws IOException {
    isCreator = true;
    recordEndPosition(position);
  }

  /** Call it between a sync and its acknowledgement. */
  synchronized void recordEndPosition(long position) throws IOException {
    try {
      DiskFile opened = getOrOpenFile();
      if (opened != null && position > endPosition) {
        opened.write(
            ByteBuffer.allocate(SIZE_BYTES)
                .putLong(position)
                .put((byte) (isCreator ? 1 : 0))
                .flip(),
            0);
        endPosition = position;
        isComplete = isCreator;
      }
    } catch (IOException failure) {
      logFailure(failure);
      delete();
    }
  }

  synchronized void delete() throws IOException {
    if (memory != null) {
      memory.delete(name);
    }
    close();
  }

  synchronized void close() throws IOException {
    memory = null;
    isComplete = false;
    if (file != null) {
      file.close();
    }
  }

  private static String getName(long salt) {
    return PREFIX + HexFormat.of().toHexDigits(salt);
  }

  private @Nullable DiskFile getOrOpenFile() throws IOException {
    if (memory == null) {
      return null;
    }
    if (file == null) {
      file = memory.open(name);
    }
    return file;
  }

  private void logFailure(IOException failure) {
    LOG.warn("Cannot use the witness {}: {}", name, failure.toString());
  }
}
