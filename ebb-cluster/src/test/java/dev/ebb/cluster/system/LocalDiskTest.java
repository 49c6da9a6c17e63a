package dev.ebb.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.io.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDiskTest {
  @TempDir private Path directory;

  @Test
  void readsFromThePageCacheUntilClosed() throws IOException {
    DiskFile file = new LocalDisk(directory).open("file");
    var actual = ByteBuffer.allocate(2);
    try (file) {
      file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), 0);
      assertThat(file.tryRead(actual, 1)).isTrue();
    }

    assertThat(actual.array()).containsExactly(2, 3);
    assertThatThrownBy(() -> file.tryRead(actual.clear(), 0)).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsWhatWasWrittenAndNotPastTheEnd(boolean isDirect) throws IOException {
    var disk = new LocalDisk(directory.resolve("a/b"));
    var content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    try (DiskFile file = isDirect ? disk.openDirect("old") : disk.open("old")) {
      file.write(ByteBuffer.wrap(content), DiskFile.ALIGNMENT);
      file.sync();
      disk.rename("old", "new");
      disk.syncDirectory();
      assertThat(disk.listFiles()).containsExactly("new");
      disk.delete("new");

      var actual = ByteBuffer.allocate(content.length);
      file.read(actual, DiskFile.ALIGNMENT);
      assertThat(actual.array()).isEqualTo(content);
      assertThatThrownBy(() -> file.read(actual.clear(), 2 * DiskFile.ALIGNMENT))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void reportsUsableBytesAfterItsDirectoryIsDeleted() throws IOException {
    Path stateDirectory = directory.resolve("state");
    var disk = new LocalDisk(stateDirectory);
    Files.delete(stateDirectory);
    assertThat(disk.getUsableBytes()).isPositive();
    Files.delete(stateDirectory);
    disk.open("file").close();
    assertThat(disk.listFiles()).containsExactly("file");
  }

  @Test
  void createsNothingAfterItsParentIsDeletedOrReplaced() throws IOException {
    Path dataDirectory = directory.resolve("data");
    var disk = new LocalDisk(dataDirectory.resolve("state"));

    Files.move(dataDirectory, directory.resolve("unmounted"));
    assertThatThrownBy(disk::getUsableBytes).isInstanceOf(IOException.class);
    Files.createDirectory(dataDirectory);
    assertThatThrownBy(() -> disk.open("file")).isInstanceOf(IOException.class);

    assertThat(dataDirectory).isEmptyDirectory();
  }
}
