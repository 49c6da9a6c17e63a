package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands' errors for files as users save them. */
class InputErrorsIT {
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

  @Test
  void namesAnArrayAndNanAsCauses() throws Exception {
    Path jar = ebb.writePipelineJar(CountingPipeline.class);
    ebb.startCluster(0, "--pipeline=counting", "--jar=" + jar, "--shards=2");

    assertThat(produceInvalidFile("[\n  {\"id\": 1}\n]\n"))
        .contains("line 1", "an array continues past the line's end");
    assertThat(produceInvalidFile("{\"id\": NaN}\n"))
        .contains("line 1", "NaN is not a JSON number");
  }

  @Test
  void refusesMoreShardsThanTheWorkersCanRun() throws Exception {
    Path jar = ebb.writePipelineJar(CountingPipeline.class);

    assertThat(startRefusedCluster(jar, "--shards=1000000", "--max-workers=1000"))
        .contains("--shards must be at most 20000, but is 1000000");
    assertThat(startRefusedCluster(jar, "--shards=10000", "--workers=2"))
        .contains("a worker runs at most 6500", "instead of 2");
  }

  @Test
  void namesTheEncodingOfAConfigurationFile() throws Exception {
    Files.writeString(
        directory.resolve("ebb.yaml"), "zone: Zürich\n", Charset.forName("windows-1252"));

    assertThat(ebb.runEbb(2, "node", "--config=ebb.yaml")).contains("ebb.yaml", "UTF-8");
  }

  private String startRefusedCluster(Path jar, String shards, String workers) throws Exception {
    return ebb.runEbb(
        2, "local", "--data=data", "--pipeline=counting", "--jar=" + jar, shards, workers);
  }

  private String produceInvalidFile(String content) throws Exception {
    Files.writeString(directory.resolve("input.json"), content);
    return ebb.runEbb(1, "produce", "lines", "input.json", ebb.getUrlOption());
  }
}
