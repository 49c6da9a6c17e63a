package dev.ebb.process;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores the backup of each release, whose tasks have records in flight. */
class StoredBackupIT {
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
  void restoresBackupWithAnotherShardCount(Path archive) throws Exception {
    verifyRestore(archive, "--shards=3");
  }

  @Test
  void restoresBackupWithItsShardCount() throws Exception {
    verifyRestore(Path.of("0.5.0.tar.gz"), "--shards=4");
  }

  private void verifyRestore(Path archive, String shardsOption) throws Exception {
    var rounds = RoundsArchive.extract(archive, ebb, directory);

    ebb.runEbb("restore", "backup", "--store=data-1/store", shardsOption);
    ebb.startCluster(1);

    rounds.sendRounds(200);
    rounds.verifyOutputs(List.of("1"));
  }
}
