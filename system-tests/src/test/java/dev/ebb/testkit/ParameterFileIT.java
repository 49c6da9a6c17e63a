package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.JarLoader;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.PipelineSource;
import dev.ebb.process.PipelineJars;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads two versions with large files in a process whose heap holds only one copy of each. */
class ParameterFileIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;

      public class Model implements PipelineDefinition {
        public String getName() { return "model"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          byte[] model = parameters.getFile("model").orElseThrow();
          pipeline.readFrom("in").sinkTo("out", _ -> Format.TEXT.toMessage("" + model.length));
        }
      }
      """;

  @Test
  void replacesFileOfAThirdOfTheHeap(@TempDir Path directory) throws Exception {
    PipelineJars.buildJar(directory.resolve("model"), "Model", SOURCE);
    Path file = Files.write(directory.resolve("model.bin"), new byte[80 << 20]);
    var store = new DirectoryObjectStore(directory.resolve("store"));
    store.initialize();
    Deployment deployment =
        new PipelineSource(
                directory.resolve("model.jar"), "model", Map.of("model", file.toString()), true)
            .draftFirstVersion(ShardCounts.of(1))
            .storeContents(store);
    Files.write(directory.resolve("deployment"), Deployment.CODEC.toByteArray(deployment));

    Process worker =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-Xmn16m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ParameterFileIT.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(worker.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(worker.waitFor()).as(output).isZero();
  }

  static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Deployment deployment =
        Deployment.CODEC.fromByteArray(Files.readAllBytes(directory.resolve("deployment")));
    var loader =
        new JarLoader(
            new DirectoryObjectStore(directory.resolve("store")), directory.resolve("jars"), 1);
    LoadedPipeline current = loader.loadPipeline(deployment);
    loader.loadPipeline(deployment).resources().close();
    current.resources().close();
  }
}
