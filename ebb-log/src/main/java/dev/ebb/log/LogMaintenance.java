package dev.ebb.log;

import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.LogMetadata;
import java.util.List;
import java.util.function.Supplier;

/** Signatures only; the implementation follows. */
public final class LogMaintenance implements AutoCloseable {
  public LogMaintenance(
      EventLoop loop, Network network, MetadataClient metadata, Supplier<List<LogMetadata>> logs) {}

  public void reconcile() {}

  public List<String> describeWaits() {
    return List.of();
  }

  @Override
  public void close() {}
}
