package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays {@code stored-data/replays/ReplaysPipeline.java} from the log of a release whose results
 * differ from the current ones. Consumers may have read those results, so they must stay.
 */
class ReplayedLogIT {
  @Test
  void repeatsTheResultsOfTheSecondRelease(@TempDir Path directory) throws Exception {
    var ebb = new EbbProcesses(directory);
    ebb.extractArchive(Path.of("replays/312eaa11.tar.gz"));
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
