package dev.ebb.worker.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataClassFinderTest {
  private static final String SOURCE =
      """
      import java.lang.annotation.*;

      @Retention(RetentionPolicy.RUNTIME) @interface JsonProperty { String value(); }
      class Definition { dev.ebb.api.Pipeline pipeline; Object type = Bean.class; }
      class Base { static int constant; int inherited; }
      class Bean extends Base { java.util.List<Shape[]> shapes; int getSize() { return 0; } }
      sealed interface Shape { record Circle(@JsonProperty("r") int radius) implements Shape {} }
      record Unreachable(int value) {}
      """;

  @Test
  void findsTheClassesThatCodeUsingTheApiCanReach(@TempDir Path directory) throws IOException {
    Path classDirectory = Files.createDirectory(directory.resolve("classes"));
    Path source = Files.writeString(classDirectory.resolve("Definition.java"), SOURCE);
    Path jar = directory.resolve("pipeline.jar");
    runTool("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
    runTool("jar", "--create", "--file=" + jar, "-C", classDirectory.toString(), ".");

    assertThat(DataClassFinder.findFieldNames(jar))
        .isEqualTo(
            Map.of(
                "Base", Set.of("inherited"),
                "Bean", Set.of("inherited", "shapes", "size"),
                "Shape", Set.of(),
                "Shape$Circle", Set.of("radius", "r")));
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
