package dev.ebb.log;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;

/** Signatures only; the implementation follows. */
public final class LogReplica implements AutoCloseable {
  public LogReplica(EventLoop loop, Network network, Disk disk, Incarnation self) {}

  public void startCollection(EventLoop metadataLoop, MetadataClient metadata) {}

  @Override
  public void close() {}
}
