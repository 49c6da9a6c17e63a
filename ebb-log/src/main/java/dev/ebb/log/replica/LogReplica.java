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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the log segments of this node's writer and of others. It needs no metadata to serve them,
 * so it starts before the node joins. Give it a loop that runs no user code.
 */
public final class LogReplica implements AutoCloseable {
  private static final int MAX_INCARNATION_COUNT = 64;

  private final EventLoop loop;
  private final SegmentTable segments;
  private final Network network;
  private final SegmentStore store;
  private final IncarnationFiles incarnations;
  private final List<Cancellable> listeners = new ArrayList<>();

  /** Those that this replica has served. It has not read its files again between them. */
  private final List<Long> incarnationTokens = new ArrayList<>();

  private @Nullable SegmentCollector collector;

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
    this.network = network;
    store = new SegmentStore(disk, memory);
    try {
      segments = new SegmentTable(loop, store);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load the log segments of " + self.node(), e);
    }
    incarnations = new IncarnationFiles(disk);
    serveIncarnation(self);
  }

  /**
   * Serves as {@code self}, after {@link #stopServing}. A seal still trusts the segments of the
   * earlier incarnations, since their extents have stayed in memory. Call it on the replica's loop.
   */
  public void serveIncarnation(Incarnation self) {
    incarnations.addIncarnation(self);
    incarnationTokens.add(self.token());
    if (incarnationTokens.size() > MAX_INCARNATION_COUNT) {
      incarnationTokens.removeFirst();
    }
    listeners.add(
        network.listen(
            AppendMessage.PROTOCOL, loop, new AppendService(loop, store, segments, self)));
    listeners.add(
        network.listen(
            RecoveryMessage.PROTOCOL,
            loop,
            new RecoveryService(
                loop, network, segments, incarnations, self, List.copyOf(incarnationTokens))));
    listeners.add(EchoServer.listen(loop, network, self));
  }

  /** Ends the current incarnation, and its appends. Call it on the replica's loop. */
  public void stopServing() {
    listeners.forEach(Cancellable::cancel);
    listeners.clear();
    if (collector != null) {
      collector.close();
      collector = null;
    }
    segments.sealAll();
  }

  /**
   * Starts to delete the segments that the metadata no longer names. Any thread may call it, and
   * {@code metadata} is used only on {@code metadataLoop}.
   */
  public void startCollection(EventLoop metadataLoop, MetadataClient metadata) {
    loop.execute(
        () -> {
          if (!listeners.isEmpty() && collector == null) {
            collector = new SegmentCollector(loop, segments, metadataLoop, metadata);
          }
        });
  }

  /** Stops serving and closes the files. Call it on the replica's loop. */
  @Override
  public void close() {
    stopServing();
    segments.close();
  }
}
