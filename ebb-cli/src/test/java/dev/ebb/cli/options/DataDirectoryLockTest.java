package dev.ebb.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryLockTest {
  @TempDir Path directory;

  @Test
  void replacesADeletedLockFile() throws IOException {
    try (var lock = DataDirectoryLock.acquire(directory)) {
      Files.delete(directory.resolve("lock"));

      lock.renewLock();

      assertThatThrownBy(() -> DataDirectoryLock.acquire(directory))
          .isInstanceOf(OverlappingFileLockException.class);
    }
  }

  @Test
  void reportsAReplacedDirectoryWithoutWritingToIt() throws Exception {
    Path dataDirectory = directory.resolve("data");
    var failure = new CompletableFuture<Exception>();
    try (var lock = DataDirectoryLock.acquire(dataDirectory)) {
      Files.move(dataDirectory, directory.resolve("unmounted"));
      Files.createDirectory(dataDirectory);

      lock.startWatching(failure::complete);

      assertThat(failure.get(1, TimeUnit.MINUTES)).hasMessageContaining("replaced or unmounted");
      assertThat(dataDirectory).isEmptyDirectory();
    }
  }
}
