package dev.ebb.coordinator.state;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.metadata.TaskFaults;
import dev.ebb.cluster.metadata.Waiver;
import java.util.Map;

/** The snapshots of release 0.1.0. */
final class Version7Snapshot {
  private static final Codec<ClusterState.Snapshot> CODEC =
      Codecs.ofRecord(ClusterState.Snapshot.class, Map.of(TaskFaults.class, new FaultsCodec()));

  private record Faults(int crashCount, String lastError, Waiver waiver) {}

  private static final class FaultsCodec implements Codec<TaskFaults> {
    @Override
    public void encode(TaskFaults faults, Encoder encoder) {
      throw new UnsupportedOperationException("format version 7 is read-only");
    }

    @Override
    public TaskFaults decode(Decoder decoder) {
      Faults faults = Codecs.ofRecord(Faults.class).decode(decoder);
      return new TaskFaults(faults.crashCount(), faults.lastError(), faults.waiver());
    }
  }

  private Version7Snapshot() {}

  static ClusterState.Snapshot decode(Decoder decoder) {
    return CODEC.decode(decoder);
  }
}
