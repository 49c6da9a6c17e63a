package dev.ebb.log;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import java.util.List;
import java.util.function.LongConsumer;

/** Signatures only; the implementation follows. */
public final class LogWriter implements AutoCloseable {
  public LogWriter(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Incarnation self,
      LongConsumer onDurable) {}

  public long append(List<LogPart> parts) {
    return 0;
  }

  public long getNextIndex() {
    return 0;
  }

  public long getDurableEndIndex() {
    return 0;
  }

  public long getUnacknowledgedBytes() {
    return 0;
  }

  public void onMembersChanged() {}

  @Override
  public void close() {}
}
