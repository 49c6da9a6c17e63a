package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.cluster.io.DiskFile;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.system.LocalDisk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryObjectStoreTest implements ConditionalWriteContract {
  @TempDir private Path directory;
  private ObjectStore store;

  @BeforeEach
  void createStore() throws IOException {
    store = new DirectoryObjectStore(directory.resolve("objects"));
    store.initialize();
  }

  @Override
  public ObjectStore getStore() {
    return store;
  }

  @Test
  void listsNoHiddenFile() throws IOException {
    store.put("a/1", new byte[] {1});
    Files.createFile(directory.resolve("objects/a/.nfs0001"));
    assertThat(store.listObjects("a/")).containsExactly("a/1");
  }

  @Test
  void storesListsAndDeletesObjects() throws IOException {
    store.put("a/b/1", new byte[] {1});
    store.put("a/2", new byte[0]);
    store.put("ab/3", new byte[] {3});
    assertThat(store.listObjects("a/")).containsExactly("a/2", "a/b/1");
    assertThat(store.listObjects("c/")).isEmpty();
    assertThat(store.get("a/b/1")).containsExactly(1);

    store.delete("a/b/1");
    store.delete("a/b/1");

    assertThatThrownBy(() -> store.get("a/b/1")).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void uploadsAFileAndReadsRanges() throws IOException {
    byte[] content = new byte[2_500_000];
    new SplittableRandom(1).nextBytes(content);
    try (DiskFile file = new LocalDisk(directory.resolve("disk")).open("file")) {
      file.write(ByteBuffer.wrap(content), 0);
      store.upload("a/file", file);
    }
    var range = ByteBuffer.allocate(100);

    store.read("a/file", range, 2_000_000);

    assertThat(store.get("a/file")).isEqualTo(content);
    assertThat(range.array()).isEqualTo(Arrays.copyOfRange(content, 2_000_000, 2_000_100));
    assertThatThrownBy(() -> store.read("a/file", range.clear(), content.length - 1))
        .isInstanceOf(EOFException.class);
  }

  @Test
  void listingFailsIfTheDirectoryIsInaccessible() throws IOException {
    Files.createSymbolicLink(directory.resolve("objects/a"), Path.of("a"));

    assertThatThrownBy(() -> store.listObjects("a/")).isInstanceOf(IOException.class);
  }

  @Test
  void everyOperationFailsWhileTheFileSystemIsUnmounted() throws IOException {
    store.put("a/1", new byte[] {1});
    Path mountPoint = directory.resolve("objects");
    Path fileSystem = Files.move(mountPoint, directory.resolve("unmounted"));
    Files.createDirectory(mountPoint);

    for (ThrowingCallable operation :
        List.<ThrowingCallable>of(
            () -> store.put("a/2", new byte[1]),
            () -> store.put("content/2", new byte[1]),
            () -> store.get("a/1"),
            () -> store.read("a/1", ByteBuffer.allocate(1), 0),
            () -> store.listObjects("a/"),
            () -> store.delete("a/1"))) {
      assertThatThrownBy(operation).hasMessageContaining("not mounted");
    }

    assertThat(mountPoint).isEmptyDirectory();
    Files.delete(mountPoint);
    Files.move(fileSystem, mountPoint);
    assertThat(store.listObjects("")).containsExactly("a/1");
  }

  @Test
  void createsNothingInAMountPointThatAppearsDuringAWrite() throws Exception {
    Path fileSystem = Files.createDirectory(directory.resolve("file-system"));
    Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), fileSystem);
    var linked = new DirectoryObjectStore(link);
    linked.initialize();

    var writes =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < 500; index++) {
                var _ = catchThrowable(() -> linked.put("a/1", new byte[1]));
              }
            });
    for (int index = 0; !writes.isDone(); index++) {
      Path next =
          Files.createSymbolicLink(
              directory.resolve("next"), index % 2 == 0 ? mountPoint : fileSystem);
      Files.move(next, link, StandardCopyOption.ATOMIC_MOVE);
    }

    assertThat(mountPoint).isEmptyDirectory();
  }

  @Test
  void rejectsNamesOutsideItsDirectory() {
    assertThatThrownBy(() -> store.put("a/../../b", new byte[0]))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void createsFilesForTheOwnerAloneInAnExistingDirectory(@TempDir Path mountPoint)
      throws IOException {
    var mounted = new DirectoryObjectStore(mountPoint);
    mounted.initialize();
    mounted.put("plain", new byte[1]);
    mounted.putIfMatch("conditional", new byte[1], null);

    for (String name : mounted.listObjects("")) {
      assertThat(Files.getPosixFilePermissions(mountPoint.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(mounted.listObjects("")).hasSize(2);
  }

  @Test
  void createsItsDirectoryForTheOwnerAlone(@TempDir Path parent) throws IOException {
    new DirectoryObjectStore(parent.resolve("backup")).initialize();
    assertThat(Files.getPosixFilePermissions(parent.resolve("backup")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }
}
