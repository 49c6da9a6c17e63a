package dev.ebb.log.replica;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.EchoServer;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.RecoveryMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the log segments of this node's writer and of others. It needs no metadata to serve them,
 * so it starts before the node joins. Give it a loop that runs no user code.
 */
public final class LogReplica implements AutoCloseable {
  private final EventLoop loop;
  private final SegmentTable segments;
  private final Cancellable appendListener;
  private final Cancellable recoveryListener;
  private final Cancellable echoListener;
  private @Nullable SegmentCollector collector;
  private boolean isClosed;

  /** Starts a replica that cannot notice an old disk. */
  public LogReplica(EventLoop loop, Network network, Disk disk, Incarnation self) {
    this(loop, network, disk, null, self);
  }

  /**
   * Starts to serve. It blocks while it reads the header of each file on {@code disk}.
   *
   * @param memory a directory in a memory file system, for each {@link SegmentWitness}
   * @throws UncheckedIOException if a file is unreadable or has an unknown format version
   */
  public LogReplica(
      EventLoop loop, Network network, Disk disk, @Nullable Disk memory, Incarnation self) {
    this.loop = loop;
    var store = new SegmentStore(disk, memory);
    try {
      segments = new SegmentTable(loop, store);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load the log segments of " + self.node(), e);
    }
    var incarnations = new IncarnationFiles(disk);
    incarnations.addIncarnation(self);
    appendListener =
        network.listen(
            AppendMessage.PROTOCOL, loop, new AppendService(loop, store, segments, self));
    recoveryListener =
        network.listen(
            RecoveryMessage.PROTOCOL,
            loop,
            new RecoveryService(loop, network, segments, incarnations, self));
    echoListener = EchoServer.listen(loop, network, self);
  }

  /**
   * Starts to delete the segments that the metadata no longer names. Any thread may call it, and
   * {@code metadata} is used only on {@code metadataLoop}.
   */
  public void startCollection(EventLoop metadataLoop, MetadataClient metadata) {
    loop.execute(
        () -> {
          if (!isClosed && collector == null) {
            collector = new SegmentCollector(loop, segments, metadataLoop, metadata);
          }
        });
  }

  /** Stops serving and closes the files. Call it on the replica's loop. */
  @Override
  public void close() {
    isClosed = true;
    appendListener.cancel();
    recoveryListener.cancel();
    echoListener.cancel();
    if (collector != null) {
      collector.close();
    }
    segments.close();
  }
}
