package dev.ebb.log.recovery;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.log.Members;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The coordinator leader's work on logs: it seals those of fenced writers, and repairs segments.
 */
public final class LogMaintenance implements AutoCloseable {
  private final EventLoop loop;
  private final Network network;
  private final MetadataClient metadata;
  private final Supplier<List<LogMetadata>> logs;
  private final SegmentScrubber scrubber;
  private final SegmentRepairer repairer;
  private Map<Incarnation, LogSealer> sealers = new LinkedHashMap<>();
  private boolean isClosed;

  /**
   * Creates an instance that is idle until {@link #reconcile}.
   *
   * @param logs gives all logs, as of the same state as the members of {@code metadata}
   */
  public LogMaintenance(
      EventLoop loop, Network network, MetadataClient metadata, Supplier<List<LogMetadata>> logs) {
    this.loop = loop;
    this.network = network;
    this.metadata = metadata;
    this.logs = logs;
    scrubber = new SegmentScrubber(loop, network, metadata);
    repairer = new SegmentRepairer(loop, network, metadata, scrubber, this::reconcile);
  }

  /** Starts the work that is due. Call it when a member is fenced, and about once a second. */
  public void reconcile() {
    if (isClosed) {
      return;
    }
    List<LogMetadata> latestLogs = logs.get();
    var remainingSealers = new LinkedHashMap<Incarnation, LogSealer>();
    var newSealers = new ArrayList<LogSealer>();
    for (LogMetadata log : latestLogs) {
      if (!log.isSealed() && Members.isFenced(metadata, log.writer())) {
        LogSealer sealer = sealers.get(log.writer());
        if (sealer != null && sealer.isValidFor(log)) {
          sealers.remove(log.writer());
        } else {
          sealer = new LogSealer(loop, network, metadata, log);
          newSealers.add(sealer);
        }
        remainingSealers.put(log.writer(), sealer);
      }
    }
    sealers.values().forEach(LogSealer::close);
    sealers = remainingSealers;
    repairer.reconcile(latestLogs);
    scrubber.reconcile(latestLogs);
    newSealers.forEach(LogSealer::start);
  }

  /** Seals {@code writer}'s log with the copies that respond, if it is waiting for others. */
  public void acceptLoss(Incarnation writer) {
    LogSealer sealer = sealers.get(writer);
    if (sealer != null) {
      sealer.acceptLoss();
    }
  }

  /** Returns why logs are still unsealed, and why repairs have failed. */
  public List<String> describeWaits() {
    var waits = new ArrayList<String>();
    sealers.values().forEach(sealer -> waits.addAll(sealer.describeWaits()));
    waits.addAll(repairer.describeWaits());
    waits.addAll(scrubber.describeWaits());
    return waits;
  }

  @Override
  public void close() {
    isClosed = true;
    sealers.values().forEach(LogSealer::close);
    sealers.clear();
    repairer.close();
    scrubber.close();
  }
}
