package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.RecoveryStep;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Copies a writer's durable end to the metadata, off the path of an entry. */
final class DurableEndRecorder implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final Incarnation writer;
  private final LongSupplier durableEndIndex;
  private final Cancellable timer;
  private long recordedEndIndex;
  private boolean isPending;

  DurableEndRecorder(
      EventLoop loop, MetadataClient metadata, Incarnation writer, LongSupplier durableEndIndex) {
    this.loop = loop;
    this.metadata = metadata;
    this.writer = writer;
    this.durableEndIndex = durableEndIndex;
    timer = new AlignedTimer(loop, PERIOD, this::recordEnd);
  }

  @Override
  public void close() {
    timer.cancel();
    // A recovery of the metadata fences all writers. This proves to it that the log is complete.
    var _ =
        metadata.submit(
            new Command.Recover(
                new RecoveryStep.RecordLogEnd(writer, durableEndIndex.getAsLong())));
  }

  private void recordEnd() {
    if (!isPending && durableEndIndex.getAsLong() > recordedEndIndex) {
      isPending = true;
      recordedEndIndex = durableEndIndex.getAsLong();
      loop.whenSucceeded(
          metadata.submit(
              new Command.ChangeLog(new LogCommand.RecordDurableEnd(writer, recordedEndIndex))),
          _ -> isPending = false);
    }
  }
}
