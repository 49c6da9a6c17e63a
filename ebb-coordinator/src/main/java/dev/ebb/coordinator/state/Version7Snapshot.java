package dev.ebb.coordinator.state;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.TaskFaults;
import dev.ebb.cluster.metadata.Waiver;
import java.util.Map;
import java.util.function.Function;

/** The snapshots of release 0.1.0. */
final class Version7Snapshot {
  private static final Codec<ClusterState.Snapshot> CODEC =
      Codecs.ofRecord(
          ClusterState.Snapshot.class,
          Map.of(
              TaskFaults.class,
              new ReadOnlyCodec<>(Version7Snapshot::decodeFaults),
              Command.RecordCosts.class,
              new ReadOnlyCodec<>(_ -> new Command.RecordCosts(Map.of()))));

  private record Faults(int crashCount, String lastError, Waiver waiver) {}

  private record ReadOnlyCodec<T>(Function<Decoder, T> reader) implements Codec<T> {
    @Override
    public void encode(T value, Encoder encoder) {
      throw new UnsupportedOperationException("format version 7 is read-only");
    }

    @Override
    public T decode(Decoder decoder) {
      return reader.apply(decoder);
    }
  }

  private Version7Snapshot() {}

  static ClusterState.Snapshot decode(Decoder decoder) {
    return CODEC.decode(decoder);
  }

  private static TaskFaults decodeFaults(Decoder decoder) {
    Faults faults = Codecs.ofRecord(Faults.class).decode(decoder);
    return new TaskFaults(faults.crashCount(), faults.lastError(), faults.waiver());
  }
}
