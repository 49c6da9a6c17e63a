package dev.ebb.cluster.catalog;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.io.VersionedCodec;
import java.util.List;

/** A change to one {@link Connector}. Repeating a change has no further effect. */
public sealed interface ConnectorChange {
  Codec<ConnectorChange> CODEC =
      new VersionedCodec<>("a change of a connector", 1, ConnectorChange.class);

  /**
   * Starts a connector, or replaces its definition.
   *
   * @param isAdministrator whether it may replace a running connector of another owner
   */
  record Start(ConnectorDefinition definition, long revision, boolean isAdministrator)
      implements ConnectorChange {}

  /** Stops a connector if it is attached to {@code commandId}. */
  record Release(long commandId) implements ConnectorChange {}

  record Stop() implements ConnectorChange {}

  /** Deletes a stopped connector, and a sink's group. */
  record Remove() implements ConnectorChange {}

  /** Moves a source to the first records from {@code timeMs} on, now or at its next start. */
  record Rewind(long revision, long timeMs, @Since(Revision.V6) boolean allowsDuplicates)
      implements ConnectorChange {}

  /** Restarts a sink with further {@link ConnectorDefinition.Options#skippedIds}. */
  record Skip(long revision, List<String> recordIds) implements ConnectorChange {}

  /** Adds a connector of a backup. */
  record Restore(Connector connector) implements ConnectorChange {}

  /** Ends the preparation of a source's {@code revision}, or adds partitions or ids to it. */
  record PrepareSource(long revision, SourceAssignment assignment) implements ConnectorChange {
    /** Ends the reason of a rejection that lasts until another connector stops. */
    public static final String CONFLICT = "copies the same Kafka topic";
  }

  /** Ends the preparation of a sink's {@code revision}, and replaces its group's offsets. */
  record PrepareSink(long revision, long timeMs, List<CommittedOffset> offsets)
      implements ConnectorChange {}

  /**
   * Replaces offsets in a sink's group, if each is the {@code expected} one at the same index. A
   * writer can acquire a partition only under the current {@code revision}.
   */
  record SwapSinkOffsets(
      long revision, long timeMs, List<CommittedOffset> expected, List<CommittedOffset> offsets)
      implements ConnectorChange {}
}
