package dev.ebb.coordinator.state;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.cluster.metadata.TaskFaults;
import java.util.Map;
import java.util.function.Function;

/** Reads the snapshots of release 0.1.0 (version 7) and of the second release (version 8). */
final class EarlierSnapshots {
  private static final Codec<RetentionClock> ABSENT_CLOCK =
      new ReadOnlyCodec<>(_ -> RetentionClock.EMPTY);
  private static final Codec<Renumbering> ABSENT_RENUMBERING =
      new ReadOnlyCodec<>(_ -> Renumbering.NONE);

  static final Codec<ClusterState.Snapshot> VERSION_8 =
      Codecs.ofRecord(
          ClusterState.Snapshot.class,
          Map.of(RetentionClock.class, ABSENT_CLOCK, Renumbering.class, ABSENT_RENUMBERING));

  static final Codec<ClusterState.Snapshot> VERSION_7 =
      Codecs.ofRecord(
          ClusterState.Snapshot.class,
          Map.of(
              RetentionClock.class,
              ABSENT_CLOCK,
              Renumbering.class,
              ABSENT_RENUMBERING,
              TaskFaults.class,
              new ReadOnlyCodec<>(EarlierSnapshots::decodeFaults),
              Command.RecordCosts.class,
              new ReadOnlyCodec<>(_ -> new Command.RecordCosts(Map.of()))));

  private record Faults(int crashCount, String lastError, RecoveryOverride waiver) {}

  private record ReadOnlyCodec<T>(Function<Decoder, T> reader) implements Codec<T> {
    @Override
    public void encode(T value, Encoder encoder) {
      throw new UnsupportedOperationException("an earlier format version is read-only");
    }

    @Override
    public T decode(Decoder decoder) {
      return reader.apply(decoder);
    }
  }

  private EarlierSnapshots() {}

  private static TaskFaults decodeFaults(Decoder decoder) {
    Faults faults = Codecs.ofRecord(Faults.class).decode(decoder);
    return new TaskFaults(faults.crashCount(), faults.lastError(), faults.waiver());
  }
}
