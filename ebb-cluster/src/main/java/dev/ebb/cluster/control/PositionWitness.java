package dev.ebb.cluster.control;

import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.metadata.HistoryPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest position of the metadata that a node has seen, so that its next process can show
 * coordinators that they have lost it. The file is never synced: an old or torn one only shows
 * less. Any thread may call it, and calls block as long as the disk does.
 */
public final class PositionWitness {
  private static final Logger LOG = LoggerFactory.getLogger(PositionWitness.class);

  private static final ObjectFormat<HistoryPosition> FORMAT =
      new ObjectFormat<>("the position witness", 1, HistoryPosition.class);

  private @Nullable DiskFile file;
  private @Nullable HistoryPosition position;

  /** Reads what an earlier process has left in the file {@code name}. */
  public PositionWitness(Disk disk, String name) {
    try {
      DiskFile opened = disk.open(name);
      file = opened;
      if (opened.getSize() > 0) {
        position = readPosition(opened);
      }
    } catch (IOException failure) {
      LOG.warn("Cannot read the witness {}: {}", name, failure.toString());
    }
  }

  public synchronized @Nullable HistoryPosition getPosition() {
    return position;
  }

  /** Ignores {@code seen} if it precedes the stored position. */
  public synchronized void recordPosition(HistoryPosition seen) {
    if (position != null && !seen.supersedes(position)) {
      return;
    }
    position = seen;
    if (file != null) {
      byte[] encoded = FORMAT.encode(seen);
      try {
        file.write(
            ByteBuffer.allocate(Short.BYTES + encoded.length)
                .putShort((short) encoded.length)
                .put(encoded)
                .flip(),
            0);
      } catch (IOException failure) {
        LOG.debug("Cannot write a position witness", failure);
      }
    }
  }

  /** The file starts with the length, since it may have had a longer content. */
  private static HistoryPosition readPosition(DiskFile source) throws IOException {
    var length = ByteBuffer.allocate(Short.BYTES);
    source.read(length, 0);
    var encoded = new byte[Short.toUnsignedInt(length.getShort(0))];
    source.read(ByteBuffer.wrap(encoded), Short.BYTES);
    return FORMAT.decode(encoded);
  }
}
