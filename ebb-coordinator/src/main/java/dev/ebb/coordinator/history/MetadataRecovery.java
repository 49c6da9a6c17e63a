package dev.ebb.coordinator.history;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.MetadataDelta;
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.RecoveryProgress;
import dev.ebb.log.recovery.DeltaReader;
import dev.ebb.log.recovery.LogInventory;
import dev.ebb.log.recovery.LogMaintenance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings an installed snapshot up to date, for one term. It lists the segments on all nodes, has
 * their logs sealed, and applies the {@link MetadataDelta}s in them. Nothing that the snapshot or a
 * delta names has been deleted, so the tasks then recover as after any failure.
 */
public final class MetadataRecovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataRecovery.class);

  /** How long nodes get to join or to respond before their data counts as lost. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(15);

  private final EventLoop loop;
  private final Network network;
  private final ClusterState state;
  private final MetadataClient metadata;
  private final LogMaintenance logMaintenance;
  private final LogInventory inventory;
  private final Map<Incarnation, DeltaReader> readers = new LinkedHashMap<>();
  private final List<String> waits = new ArrayList<>();
  private final List<String> unacceptedLosses = new ArrayList<>();
  private long stageStartNanos;
  private boolean isLossAccepted;
  private boolean isCommitting;

  public MetadataRecovery(
      EventLoop loop,
      Network network,
      ClusterState state,
      MetadataClient metadata,
      LogMaintenance logMaintenance) {
    this.logMaintenance = logMaintenance;
    this.loop = loop;
    this.network = network;
    this.state = state;
    this.metadata = metadata;
    inventory = new LogInventory(loop, network, metadata);
    stageStartNanos = loop.getNanoTime();
  }

  /** Takes the step that is due, if a recovery is pending. Call it several times a second. */
  public void reconcile() {
    RecoveryProgress progress = state.getRecovery().getProgress();
    if (progress == null || isCommitting) {
      return;
    }
    waits.clear();
    unacceptedLosses.clear();
    switch (progress.stage()) {
      case LISTING_SEGMENTS -> adoptLogs(progress);
      case READING_LOGS -> readDeltas(progress);
      case FINISHED -> {}
    }
  }

  /**
   * Returns the progress, and lets the recovery go on without missing data if {@code acceptsLoss}.
   *
   * @throws IllegalArgumentException if no recovery has started
   */
  public RecoveryReport handleRequest(boolean acceptsLoss) {
    RecoveryProgress progress = state.getRecovery().getProgress();
    if (progress == null) {
      throw new IllegalArgumentException("the coordinators have lost no metadata");
    }
    isLossAccepted = acceptsLoss;
    reconcile();
    RecoveryReport.State reported =
        !state.getRecovery().isPending()
            ? RecoveryReport.State.FINISHED
            : unacceptedLosses.isEmpty()
                ? RecoveryReport.State.RUNNING
                : RecoveryReport.State.NEEDS_ACCEPTANCE;
    return new RecoveryReport(
        reported,
        progress.snapshotTimeMs(),
        List.copyOf(waits),
        Stream.concat(
                progress.losses().stream().map(RecoveryProgress.Loss::description),
                unacceptedLosses.stream())
            .toList());
  }

  public List<String> describeWaits() {
    return Stream.concat(
            waits.stream(),
            unacceptedLosses.stream()
                .map(loss -> "waiting for 'ebb recover --accept-loss': " + loss))
        .toList();
  }

  @Override
  public void close() {
    inventory.close();
    readers.values().forEach(DeltaReader::close);
  }

  private void adoptLogs(RecoveryProgress progress) {
    inventory.refresh();
    var assessment = new LogAssessment(state, progress, inventory);
    if (!assessment.listSilentNodes().isEmpty()) {
      waits.add(assessment.listSilentNodes() + " may have log segments, and have not joined");
      if (!hasTimedOut()) {
        return;
      }
    }
    List<RecoveryStep.AdoptLog> adoptions = assessment.listAdoptions();
    if (!isLossAccepted) {
      adoptions.stream()
          .flatMap(adoption -> Stream.ofNullable(adoption.loss()))
          .forEach(unacceptedLosses::add);
    }
    if (unacceptedLosses.isEmpty()) {
      commitStage(adoptions, new RecoveryStep.EndInventory());
    }
  }

  private void readDeltas(RecoveryProgress progress) {
    for (Incarnation writer : progress.writers()) {
      LogMetadata log = Objects.requireNonNull(state.getLog(writer));
      if (!log.isSealed()) {
        waits.add("sealing the log of " + writer);
        if (hasTimedOut()
            && tryAcceptLoss(
                writer, "the log of " + writer + " cannot be sealed; ebb status says why")) {
          logMaintenance.acceptLoss(writer);
        }
        continue;
      }
      DeltaReader reader = readers.get(writer);
      if (reader == null) {
        reader = new DeltaReader(loop, network, metadata, log);
        readers.put(writer, reader);
        stageStartNanos = loop.getNanoTime();
      }
      if (!reader.isDone()) {
        waits.add("reading the log of " + writer);
        if (hasTimedOut()
            && !reader.describeWait().isEmpty()
            && tryAcceptLoss(writer, reader.describeWait())) {
          reader.acceptLoss();
        }
      }
    }
    if (waits.isEmpty()) {
      applyDeltas(progress);
    }
  }

  private void applyDeltas(RecoveryProgress progress) {
    List<MetadataDelta> deltas =
        readers.values().stream()
            .flatMap(reader -> reader.getDeltas().stream())
            .filter(delta -> delta.version() > progress.snapshotVersion())
            .sorted(Comparator.comparingLong(MetadataDelta::version))
            .toList();
    deltas.stream()
        .flatMap(delta -> delta.records().stream())
        .flatMap(record -> record.ranges().stream())
        .filter(range -> !progress.hasLoss(range.writer()) && exceedsLog(range))
        .map(LogRange::writer)
        .distinct()
        .forEach(
            writer -> tryAcceptLoss(writer, "the log of " + writer + " lacks its last entries"));
    if (unacceptedLosses.isEmpty()) {
      LOG.info(
          "Recovered the metadata from version {} and {} deltas; losses: {}",
          progress.snapshotVersion(),
          deltas.size(),
          progress.losses());
      commitStage(
          deltas.stream().map(RecoveryStep.ApplyDelta::new).toList(),
          new RecoveryStep.Finish(FeatureLevel.getActive().getNumber()));
    }
  }

  private boolean exceedsLog(LogRange range) {
    LogMetadata log = state.getLog(range.writer());
    return log == null || (range.endIndex() != LogRange.OPEN && range.endIndex() > log.endIndex());
  }

  private boolean tryAcceptLoss(Incarnation writer, String description) {
    if (isLossAccepted) {
      var _ = metadata.submit(new Command.AcceptLoss(writer));
    } else {
      unacceptedLosses.add(description);
    }
    return isLossAccepted;
  }

  private boolean hasTimedOut() {
    return loop.getNanoTime() - stageStartNanos > RESPONSE_TIMEOUT.toNanos();
  }

  private void commitStage(List<? extends RecoveryStep> steps, RecoveryStep lastStep) {
    isCommitting = true;
    steps.forEach(
        step -> {
          var _ = metadata.submit(new Command.Recover(step));
        });
    loop.whenSucceeded(
        metadata.submit(new Command.Recover(lastStep)),
        _ -> {
          isCommitting = false;
          stageStartNanos = loop.getNanoTime();
        });
  }
}
