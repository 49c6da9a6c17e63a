package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.format.RunIndex;
import dev.ebb.state.format.RunRange;
import dev.ebb.state.storage.LocalFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An immutable, sorted file of one task's entries.
 *
 * @param name its identity, {@code tasks/<task>/<epoch>-<number>.run}
 * @param indexBytes the length of the index and filter, which end the file
 * @param indexChecksum their CRC32C, which also identifies the file's content
 * @param objectName {@code name}, or that of the bundle that holds the run at {@code
 *     objectPosition}
 */
public record RunFile(
    String name,
    long sizeBytes,
    int indexBytes,
    int indexChecksum,
    String objectName,
    long objectPosition) {
  private static final Pattern NAME = Pattern.compile("tasks/[\\w-]+/[\\w-]+\\.run");
  private static final Pattern BUNDLE_NAME = Pattern.compile("bundles/[\\w-]+");
  private static final int MAX_INDEX_BYTES = 48 << 20;

  /** Checks the values, which may come from a peer's message. */
  public RunFile {
    if (!NAME.matcher(name).matches()
        || !(objectName.equals(name) || BUNDLE_NAME.matcher(objectName).matches())
        || objectPosition < 0
        || indexBytes < 1
        || indexBytes > MAX_INDEX_BYTES
        || sizeBytes <= indexBytes
        || sizeBytes > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "'%s' with %d bytes and an index of %d is no run".formatted(name, sizeBytes, indexBytes));
    }
  }

  /** Describes a run that is an object by itself. */
  public RunFile(String name, long sizeBytes, int indexBytes, int indexChecksum) {
    this(name, sizeBytes, indexBytes, indexChecksum, name, 0);
  }

  /** Returns the names of the {@code runs} that are objects by themselves. */
  public static Set<String> listUnbundledNames(List<RunFile> runs) {
    return runs.stream()
        .filter(run -> !run.isBundled())
        .map(RunFile::name)
        .collect(Collectors.toSet());
  }

  public RunFile withLocation(String newObjectName, long newPosition) {
    return new RunFile(name, sizeBytes, indexBytes, indexChecksum, newObjectName, newPosition);
  }

  /** Describes the same content as an object by itself. */
  public RunFile withName(String newName) {
    return new RunFile(newName, sizeBytes, indexBytes, indexChecksum);
  }

  public boolean isBundled() {
    return !objectName.equals(name);
  }

  /** Returns where the object store has a range of the run. */
  public ObjectRange locateRange(long position, int length) {
    return new ObjectRange(objectName, objectPosition + position, length);
  }

  public long getIndexPosition() {
    return sizeBytes - indexBytes;
  }

  public boolean matchesIndex(Bytes index) {
    return index.length() == indexBytes && RunIndex.computeChecksum(index) == indexChecksum;
  }

  /**
   * Reads and verifies {@code range} in {@code objects}, into {@code buffer} if it fits. It blocks.
   */
  public Bytes readRange(ObjectStore objects, RunRange range, byte[] buffer) throws IOException {
    var content = new Bytes(range.fitBuffer(buffer), 0, range.length());
    objects.read(objectName, content.toByteBuffer(), objectPosition + range.position());
    return range.verifyContent(content, name);
  }

  /** Reads and verifies the index in a local copy. It blocks. */
  public Bytes readIndex(LocalFile copy) throws IOException {
    Bytes index = copy.read(getIndexPosition(), new byte[indexBytes], indexBytes);
    if (!matchesIndex(index)) {
      throw new IOException("checksum mismatch in the index of " + name);
    }
    return index;
  }
}
