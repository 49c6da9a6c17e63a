package dev.ebb.backup;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.TaskId;
import dev.ebb.worker.format.Input;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;

/** The slices that wait for each task. They are in files, since overdue timers can emit many. */
final class SliceQueues {
  private static final Codec<Input.Slice> CODEC =
      new RevisionCodec<>(Input.Slice.class, Revision.LATEST);

  private final Path directory;
  private final Map<TaskId, Long> countsByTarget = new HashMap<>();

  SliceQueues(Path directory) {
    this.directory = directory;
  }

  void addSlice(Input.Slice slice) throws IOException {
    byte[] encoded = CODEC.toByteArray(slice);
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(
                Files.newOutputStream(
                    getFile(slice.target()),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND)))) {
      output.writeInt(encoded.length);
      output.write(encoded);
    }
    countsByTarget.merge(slice.target(), 1L, Long::sum);
  }

  boolean hasSlices(TaskId target) {
    return countsByTarget.containsKey(target);
  }

  /** Removes the slices of {@code target}, in order. Those that {@code action} adds remain. */
  void takeSlices(TaskId target, Transfers.Action<Input.Slice> action) throws IOException {
    Long count = countsByTarget.remove(target);
    if (count == null) {
      return;
    }
    Path file = Files.move(getFile(target), directory.resolve("taken.slices"));
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (long index = 0; index < count; index++) {
        action.run(CODEC.fromByteArray(input.readNBytes(input.readInt())));
      }
    }
    Files.delete(file);
  }

  private Path getFile(TaskId target) {
    return directory.resolve(target + ".slices");
  }
}
