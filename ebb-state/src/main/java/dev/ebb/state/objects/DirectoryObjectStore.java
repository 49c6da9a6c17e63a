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
import java.util.function.IntConsumer;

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

  private void writeObject(String name, ContentWriter writer) throws IOException {
    Path target = resolvePath(name);
    Path directory = Objects.requireNonNull(target.getParent());
    Path stagingDirectory = root.resolve(STAGING_DIRECTORY);
    checkMounted();
    createDirectoryDurably(directory);
    createDirectoryDurably(stagingDirectory);
    staging.runUpload(
        staged -> {
          try (var channel =
              FileChannel.open(staged, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            writer.write(channel);
            channel.force(true);
          }
          Files.move(staged, target, StandardCopyOption.ATOMIC_MOVE);
          FileOperations.syncFile(directory);
        });
    // The file system may have been unmounted after the first check, and even mounted again.
    checkMounted();
    if (!Files.exists(target)) {
      throw new IOException(
          "object " + name + " has disappeared from " + root + " after its write");
    }
  }

  /** Never creates the root or the marker, which would turn a mount point into a store. */
  private void createDirectoryDurably(Path directory) throws IOException {
    if (!marker.startsWith(directory) && !Files.isDirectory(directory)) {
      Path parent = Objects.requireNonNull(directory.getParent());
      createDirectoryDurably(parent);
      try {
        Files.createDirectory(directory, FileOperations.PRIVATE_DIRECTORY);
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
