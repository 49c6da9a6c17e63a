package dev.ebb.state.objects;

import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.io.ReadableFile;
import dev.ebb.cluster.system.FileOperations;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An object store in a directory, which several processes may share.
 *
 * <p>An unmounted file system leaves an empty, writable mount point. A marker distinguishes the
 * store from that, and every operation fails while the marker is absent.
 */
public final class DirectoryObjectStore implements ObjectStore {
  /** Holds objects that are being written. No object name starts with a dot. */
  private static final String STAGING_DIRECTORY = ".staging";

  /** Holds a pipeline's jar, so the stores and backups of all releases have it. */
  private static final String MARKER_DIRECTORY = "content";

  private static final int COPY_BUFFER_BYTES = 1 << 20;

  private final Path root;
  private final Path marker;
  private final StagingDirectory staging;

  public DirectoryObjectStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
    staging = new StagingDirectory(this.root.resolve(STAGING_DIRECTORY), System::nanoTime);
    marker = this.root.resolve(MARKER_DIRECTORY);
  }

  @Override
  public void initialize() throws IOException {
    if (!Files.isDirectory(root)) {
      FileOperations.createPrivateDirectory(root);
      FileOperations.syncFile(Objects.requireNonNull(root.getParent()));
    }
    FileOperations.createPrivateDirectory(marker);
    FileOperations.syncFile(root);
  }

  @Override
  public boolean isInitialized() {
    return Files.isDirectory(marker);
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    writeObject(name, channel -> writeFully(channel, ByteBuffer.wrap(content)));
  }

  @Override
  public void upload(String name, ReadableFile file, IntConsumer pacer) throws IOException {
    long size = file.getSize();
    var buffer = ByteBuffer.allocate((int) Math.min(size, COPY_BUFFER_BYTES));
    writeObject(
        name,
        channel -> {
          for (long position = 0; position < size; position += buffer.limit()) {
            buffer.clear().limit((int) Math.min(size - position, buffer.capacity()));
            pacer.accept(buffer.limit());
            file.read(buffer, position);
            writeFully(channel, buffer.rewind());
          }
        });
  }

  /**
   * Takes no lock, which a paused process would hold forever. A writer stores a proposal beside the
   * object, deletes all others, checks the precondition, and renames its proposal. So of two
   * writers, the later one either prevents the other's rename, or sees its result.
   */
  @Override
  public Optional<String> putIfMatch(String name, byte[] content, @Nullable String expectedEtag)
      throws IOException {
    Path target = resolvePath(name);
    while (true) {
      Path proposal = target.resolveSibling(getProposalPrefix(target) + UUID.randomUUID());
      try {
        writeFile(proposal, channel -> writeFully(channel, ByteBuffer.wrap(content)));
        deleteOtherProposals(target, proposal);
        if (!findTagged(name).map(TaggedContent::etag).equals(Optional.ofNullable(expectedEtag))) {
          return Optional.empty();
        }
        if (tryRename(proposal, target)) {
          confirmWrite(target);
          return Optional.of(TaggedContent.tagWithHash(content).etag());
        }
      } finally {
        Files.deleteIfExists(proposal);
      }
    }
  }

  @Override
  public Optional<TaggedContent> findTagged(String name) throws IOException {
    try {
      return Optional.of(TaggedContent.tagWithHash(get(name)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public byte[] get(String name) throws IOException {
    try {
      return Files.readAllBytes(resolvePath(name));
    } catch (NoSuchFileException failure) {
      checkMounted();
      throw failure;
    }
  }

  @Override
  public void read(String name, ByteBuffer target, long position) throws IOException {
    try (var channel = FileChannel.open(resolvePath(name))) {
      long end = position + target.remaining();
      while (target.hasRemaining()) {
        if (channel.read(target, end - target.remaining()) < 0) {
          throw new EOFException("object " + name + " ends before position " + end);
        }
      }
    } catch (NoSuchFileException failure) {
      checkMounted();
      throw failure;
    }
  }

  @Override
  public List<String> listObjects(String prefix) throws IOException {
    checkMounted();
    var names = new ArrayList<String>();
    collectNames(prefix.isEmpty() ? root : resolvePath(prefix), prefix, names);
    checkMounted();
    Collections.sort(names);
    return names;
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(resolvePath(name));
    checkMounted();
  }

  private void checkMounted() throws IOException {
    if (!isInitialized()) {
      throw new IOException(
          "%s has no directory '%s': it is not an object store, or its file system is not mounted"
              .formatted(root, MARKER_DIRECTORY));
    }
  }

  /** Unlike {@link Files#walk}, tolerates objects that are deleted meanwhile. */
  private static void collectNames(Path directory, String prefix, List<String> names)
      throws IOException {
    // NFS renames a deleted file that is still open to a name with a dot.
    try (var children = Files.newDirectoryStream(directory, "[!.]*")) {
      for (Path child : children) {
        String name = prefix + child.getFileName();
        if (Files.isRegularFile(child)) {
          names.add(name);
        } else {
          collectNames(child, name + "/", names);
        }
      }
    } catch (NoSuchFileException _) {
      // Any other failure must not pass for an empty listing.
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
  }

  private static String getProposalPrefix(Path target) {
    return "." + target.getFileName() + ".proposal-";
  }

  private static void deleteOtherProposals(Path target, Path proposal) throws IOException {
    String prefix = getProposalPrefix(target);
    try (var others =
        Files.newDirectoryStream(
            Objects.requireNonNull(target.getParent()),
            file -> file.getFileName().toString().startsWith(prefix) && !file.equals(proposal))) {
      for (Path other : others) {
        Files.deleteIfExists(other);
      }
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
  }

  /** Returns false if another writer has deleted {@code proposal}. */
  private static boolean tryRename(Path proposal, Path target) throws IOException {
    try {
      Files.move(proposal, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private void writeObject(String name, ContentWriter writer) throws IOException {
    Path target = resolvePath(name);
    writeFile(target, writer);
    confirmWrite(target);
  }

  private void writeFile(Path target, ContentWriter writer) throws IOException {
    checkMounted();
    createDirectoryDurably(Objects.requireNonNull(target.getParent()));
    createDirectoryDurably(root.resolve(STAGING_DIRECTORY));
    staging.runUpload(
        staged -> {
          try (var channel =
              FileChannel.open(
                  staged,
                  Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                  FileOperations.PRIVATE_FILE)) {
            writer.write(channel);
            channel.force(true);
          }
          Files.move(staged, target, StandardCopyOption.ATOMIC_MOVE);
        });
  }

  private void confirmWrite(Path target) throws IOException {
    FileOperations.syncFile(Objects.requireNonNull(target.getParent()));
    // The file system may have been unmounted after the first check, and even mounted again.
    checkMounted();
    if (!Files.exists(target)) {
      throw new IOException(
          "object %s has disappeared from %s after its write"
              .formatted(root.relativize(target), root));
    }
  }

  /** Never creates the root or the marker, which would turn a mount point into a store. */
  private void createDirectoryDurably(Path directory) throws IOException {
    if (!marker.startsWith(directory) && !Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.getParent());
      createDirectoryDurably(parent);
      try {
        // A path through the marker fails if the file system was unmounted after the check.
        Files.createDirectory(
            marker.resolve("..").resolve(root.relativize(directory)),
            FileOperations.PRIVATE_DIRECTORY);
      } catch (FileAlreadyExistsException _) {
        // A concurrent write has created it.
      }
      FileOperations.syncFile(parent);
    }
  }

  private static void writeFully(FileChannel channel, ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      channel.write(source);
    }
  }

  private Path resolvePath(String name) {
    if (name.isEmpty() || name.startsWith("/") || name.startsWith(".") || name.contains("/.")) {
      throw new IllegalArgumentException(
          "object name '" + name + "' must be relative, and no part may start with a dot");
    }
    return root.resolve(name);
  }

  @FunctionalInterface
  private interface ContentWriter {
    void write(FileChannel channel) throws IOException;
  }
}
