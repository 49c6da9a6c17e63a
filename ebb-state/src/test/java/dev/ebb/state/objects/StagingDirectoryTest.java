package dev.ebb.state.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingDirectoryTest {
  private long nowNanos;

  @Test
  void deletesOnlyTheFilesOfDeadWriters(@TempDir Path directory) throws IOException {
    Path abandoned = Files.createFile(directory.resolve("abandoned"));
    Path active = Files.createFile(directory.resolve("active"));
    var staging = new StagingDirectory(directory, () -> nowNanos);
    staging.runUpload(Files::createFile);
    assertThat(abandoned).exists();

    nowNanos += StagingDirectory.ABANDONMENT_TIMEOUT.toNanos();
    Files.setLastModifiedTime(active, FileTime.fromMillis(1000));
    staging.runUpload(Files::createFile);

    assertThat(directory.toFile().list()).containsExactly("active");
  }
}
