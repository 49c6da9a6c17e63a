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
 * notices an old disk. A witness that is absent or behind only shows less, so its failures are no
 * failures of the segment. Any thread may call it.
 */
final class SegmentWitness {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWitness.class);

  private static final String PREFIX = "segment-";

  private final String name;
  private @Nullable Disk memory;
  private @Nullable DiskFile file;
  private long endPosition;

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
      if (opened != null && opened.getSize() == Long.BYTES) {
        var content = ByteBuffer.allocate(Long.BYTES);
        opened.read(content, 0);
        endPosition = content.getLong(0);
      }
    } catch (IOException failure) {
      disable(failure);
    }
    return endPosition;
  }

  /** Call it between a sync and its acknowledgement. */
  synchronized void recordEndPosition(long position) {
    try {
      DiskFile opened = getOrOpenFile();
      if (opened != null && position > endPosition) {
        opened.write(ByteBuffer.allocate(Long.BYTES).putLong(0, position), 0);
        endPosition = position;
      }
    } catch (IOException failure) {
      disable(failure);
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

  private void disable(IOException failure) {
    LOG.warn("Cannot use the witness {}: {}", name, failure.toString());
    memory = null;
  }
}
