package dev.ebb.state.storage;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.state.storage.PeerMessage.ReadRequest;
import dev.ebb.state.storage.PeerMessage.ReadResponse;
import java.util.function.Consumer;

/** Serves local files to peers. It refuses what exceeds its limits, since they have a fallback. */
public final class PeerServer implements Receiver<PeerMessage> {
  private static final int MAX_READ_COUNT = 64;
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  /** Reads above this size copy a file in the background, and no task waits for them. */
  private static final int BULK_READ_BYTES = 64 << 10;

  private final LocalFiles files;
  private final LoopLoad load;
  private final Background background;
  private int readCount;
  private long readBytes;

  public PeerServer(LocalFiles files, Background background, LoopLoad load) {
    this.files = files;
    this.load = load;
    this.background = background;
  }

  @Override
  public void onMessage(Connection<PeerMessage> connection, PeerMessage message) {
    if (!(message instanceof ReadRequest request)
        || request.position() < 0
        || request.position() > Integer.MAX_VALUE
        || request.length() < 0) {
      connection.close();
      return;
    }
    int length = request.length();
    Consumer<Bytes> respond =
        content -> connection.send(new ReadResponse(request.requestId(), content));
    if (readCount == MAX_READ_COUNT
        || (length > BULK_READ_BYTES && !load.hasSpareCapacity())
        || readBytes + connection.getQueuedBytes() + length > MAX_BUFFERED_BYTES) {
      respond.accept(Bytes.EMPTY);
      return;
    }
    LocalFile file = files.acquire(request.name());
    readCount++;
    readBytes += length;
    Consumer<Bytes> finish =
        content -> {
          file.release();
          readCount--;
          readBytes -= length;
          respond.accept(content);
        };
    background.run(
        () -> file.read(request.position(), new byte[length], length),
        finish,
        _ -> finish.accept(Bytes.EMPTY));
  }
}
