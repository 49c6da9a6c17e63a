package dev.ebb.worker.ownership;

import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.state.RunFile;
import dev.ebb.worker.format.TaskSnapshot;
import java.io.IOException;
import java.util.List;

/** A checkpoint: the task's snapshot, and the runs that held its store at the same moment. */
public record Manifest(TaskSnapshot snapshot, List<RunFile> runs) {
  public static final Manifest EMPTY = new Manifest(TaskSnapshot.EMPTY, List.of());

  private static final ObjectFormat<Manifest> FORMAT =
      new ObjectFormat<>("the manifest", 4, Codecs.ofRecord(Manifest.class));

  public byte[] encode() {
    return FORMAT.encode(this);
  }

  public static Manifest decode(byte[] content) throws IOException {
    return FORMAT.decode(content);
  }
}
