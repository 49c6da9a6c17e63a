package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.state.storage.PeerMessage.ReadRequest;
import dev.ebb.state.storage.PeerMessage.ReadResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves local files to peers. It refuses what exceeds its limits, since they have a fallback. */
public final class PeerServer implements Receiver<PeerMessage> {
  private static final int MAX_DISK_REQUEST_COUNT = 64;
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private final LocalFiles files;
  private final Background background;
  private int diskRequestCount;
  private long diskReadBytes;

  public PeerServer(LocalFiles files, Background background) {
    this.files = files;
    this.background = background;
  }

  @Override
  public void onMessage(Connection<PeerMessage> connection, PeerMessage message) {
    if (!(message instanceof ReadRequest(long requestId, List<ObjectRange> ranges))
        || ranges.size() > PeerMessage.MAX_RANGE_COUNT
        || !ranges.stream().allMatch(PeerServer::isValid)) {
      connection.close();
      return;
    }
    long byteCount = ranges.stream().mapToLong(ObjectRange::length).sum();
    var contents = new ArrayList<>(Collections.nCopies(ranges.size(), Bytes.EMPTY));
    Runnable respond = () -> connection.send(new ReadResponse(requestId, contents));
    if (diskRequestCount == MAX_DISK_REQUEST_COUNT
        || diskReadBytes + connection.getQueuedBytes() + byteCount > MAX_BUFFERED_BYTES
        || readRanges(ranges, contents, /* mayBlock= */ false)) {
      respond.run();
      return;
    }
    // The first pass has started the disk reads, so they overlap.
    diskRequestCount++;
    diskReadBytes += byteCount;
    Runnable finish =
        () -> {
          diskRequestCount--;
          diskReadBytes -= byteCount;
          respond.run();
        };
    background.run(
        () -> readRanges(ranges, contents, /* mayBlock= */ true),
        _ -> finish.run(),
        _ -> finish.run());
  }

  private static boolean isValid(ObjectRange range) {
    return range.position() >= 0 && range.position() <= Integer.MAX_VALUE && range.length() >= 0;
  }

  /** Fills the empty {@code contents}, and returns false if one of them needs a blocking read. */
  private boolean readRanges(List<ObjectRange> ranges, List<Bytes> contents, boolean mayBlock) {
    boolean isComplete = true;
    for (int index = 0; index < ranges.size(); index++) {
      if (contents.get(index).length() == 0) {
        Bytes content = readRange(ranges.get(index), mayBlock);
        isComplete &= content != null;
        contents.set(index, content == null ? Bytes.EMPTY : content);
      }
    }
    return isComplete;
  }

  private @Nullable Bytes readRange(ObjectRange range, boolean mayBlock) {
    LocalFile file = files.acquire(range.name());
    try {
      if (!file.exists()) {
        return Bytes.EMPTY; // A search asks every worker.
      }
      byte[] target = new byte[range.length()];
      return mayBlock
          ? file.read(range.position(), target, target.length)
          : file.tryRead(range.position(), target, target.length);
    } catch (IOException _) {
      return Bytes.EMPTY;
    } finally {
      file.release();
    }
  }
}
