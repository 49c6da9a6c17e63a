package dev.ebb.process;

import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.cluster.system.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Migrates and continues the killed cluster of each release. */
class StoredDataIT {
  @TempDir private Path directory;
  private EbbProcesses ebb;

  @BeforeEach
  void createProcesses() {
    ebb = new EbbProcesses(directory);
  }

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @ParameterizedTest
  @MethodSource("dev.ebb.process.RoundsArchive#listArchives")
  void resumesKilledCluster(Path archive) throws Exception {
    var rounds = RoundsArchive.extract(archive, ebb, directory);

    // Each release's migration is killed at another step.
    switch (archive.getFileName().toString()) {
      case "0.1.0.tar.gz" -> killMigrationAt("Upgrading to version 3");
      case "312eaa11.tar.gz" -> killMigrationAt("leads the coordinators");
      case "7cd95514.tar.gz" -> killMigrationAt("The migration is committed");
      case "0.4.0.tar.gz" -> killMigrationAt("recovered in");
      default -> killFirstStart();
    }
    ebb.startCluster(0);

    rounds.sendRounds(300);
    rounds.verifyOutputs(List.of("1", "2"));
  }

  private void killMigrationAt(String logText) throws IOException {
    ebb.startEbb(List.of("migrate", "--data=data-0", "--workers=2", "--memory=64m"));
    ebb.waitForLog(0, logText);
    ebb.killProcesses();
  }

  /** Kills this release's first leader, which has to import the migrated metadata. */
  private void killFirstStart() throws Exception {
    for (int count = 0; count < 2; count++) {
      ebb.runEbb("migrate", "--data=data-0", "--workers=2", "--memory=64m");
    }
    FileOperations.deleteRecursively(directory.resolve("data-0/logs"));
    ebb.startEbb(
        List.of(
            "local",
            "--data=data-0",
            "--workers=2",
            "--memory=64m",
            "--port=" + FreePorts.findRange(1),
            "--http-port=0"));
    ebb.waitForLog(0, "leads the coordinators");
    ebb.killProcesses();
  }
}
