package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PermissionsIT {
  @TempDir private Path directory;

  @Test
  void createsOnlyPrivateDirectoriesInAnExistingPublicOne() throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("data-1"));
    Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    var ebb = new EbbProcesses(directory);
    try {
      ebb.startCluster(
          1, "--pipeline=counting", "--jar=" + ebb.writePipelineJar(CountingPipeline.class));
    } finally {
      ebb.stopProcesses();
    }

    // A user may also have created the directories of a node and of the store.
    for (String parent : List.of("", "store", "nodes/node-1")) {
      try (var entries = Files.list(dataDirectory.resolve(parent))) {
        assertThat(entries.filter(Files::isDirectory))
            .isNotEmpty()
            .allSatisfy(
                child ->
                    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(child)))
                        .as(child.toString())
                        .isEqualTo("rwx------"));
      }
    }
  }
}
