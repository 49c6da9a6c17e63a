package dev.ebb.log;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.LogRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Signatures only; the implementation follows. */
public final class LogReader implements AutoCloseable {
  public LogReader(
      EventLoop loop, Network network, MetadataClient metadata, LogRange range, long tag) {}

  public CompletableFuture<List<Bytes>> readNext() {
    return new CompletableFuture<>();
  }

  public String describeWait() {
    return "";
  }

  @Override
  public void close() {}
}
