package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContextClassLoaderIT {
  /** The definition, the state's codec and the function each need a provider of the jar. */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.util.ServiceLoader;

      public class Demo implements PipelineDefinition {
        record Count(int value) {
          Count { requireProvider(); }
        }

        static final ValueState.Descriptor<Count> COUNT =
            new ValueState.Descriptor<>("count", Codecs.ofRecord(Count.class), new Count(40));

        static void requireProvider() {
          ServiceLoader.load(PipelineDefinition.class).stream()
              .filter(provider -> provider.type() == Demo.class).findAny().orElseThrow();
        }

        public String getName() { return "demo"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          requireProvider();
          pipeline.readFrom("in").keyBy(_ -> "key", KeyType.STRING)
              .<String>process("count", (_, context) -> {
                var count = context.getState(COUNT);
                count.set(new Count(count.get().value() + 1));
                context.emit("" + count.get().value());
              }, Codecs.STRING)
              .sinkTo("out", Format.TEXT::toMessage);
        }
      }
      """;

  @TempDir private Path directory;

  @Test
  void findsTheJarsServiceProvidersInUserCode() throws Exception {
    PipelineJars.buildJar(directory.resolve("demo"), "Demo", SOURCE);
    String jarOption = "--jar=" + directory.resolve("demo.jar");
    Path input = Files.writeString(directory.resolve("input.jsonl"), "{}\n");
    var ebb = new EbbProcesses(directory);
    try {
      ebb.startCluster(1, "--pipeline=demo", jarOption);
      ebb.runEbb("produce", "in", input.toString(), ebb.getUrlOption());

      assertThat(ebb.runEbb("state", "get", "count", "key", ebb.getUrlOption())).contains("41");
      assertThat(ebb.runEbb("deploy", "--pipeline=demo", jarOption, ebb.getUrlOption()))
          .contains("all tasks run version 2");
    } finally {
      ebb.stopProcesses();
    }
  }
}
