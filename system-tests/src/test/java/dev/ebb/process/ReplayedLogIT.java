package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays the pipelines in {@code stored-data} from the logs of releases whose results differ from
 * the current ones. Consumers may have read those results, so they must stay.
 */
class ReplayedLogIT {
  @Test
  void repeatsTheResultsOfTheSecondRelease(@TempDir Path directory) throws Exception {
    assertRepeatedResults("replays/312eaa11.tar.gz", directory);
  }

  @Test
  void repeatsTheResultsOfAvroStages(@TempDir Path directory) throws Exception {
    assertRepeatedResults("avro/0.4.0.tar.gz", directory);
  }

  private static void assertRepeatedResults(String archive, Path directory) throws Exception {
    var ebb = new EbbProcesses(directory);
    ebb.extractArchive(Path.of(archive));
    try {
      // It returns once all tasks run, which a task with a divergent replay never does.
      ebb.startCluster(0);

      assertThat(ebb.readLines("results", "new", _ -> true))
          .containsAll(Files.readAllLines(directory.resolve("results.txt")));
    } finally {
      ebb.stopProcesses();
    }
  }
}
