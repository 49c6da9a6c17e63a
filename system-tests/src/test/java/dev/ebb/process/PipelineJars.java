package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.PipelineDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.spi.ToolProvider;

/** Builds a pipeline's jar from source, as its author would. */
public final class PipelineJars {
  private PipelineJars() {}

  /** Compiles {@code source} in the directory {@code root}, and packs that into ROOT.jar. */
  public static void buildJar(Path root, String className, String source) throws IOException {
    buildJar(root, className, source, List.of());
  }

  /** Also bundles the library of each of {@code bundledClasses}. */
  public static void buildJar(
      Path root, String className, String source, List<Class<?>> bundledClasses)
      throws IOException {
    Path services = Files.createDirectories(root.resolve("META-INF/services"));
    Files.writeString(services.resolve(PipelineDefinition.class.getName()), className);
    Path sourceFile = Files.writeString(root.resolve(className + ".java"), source);
    runTool(
        "javac", "-proc:none", "-cp", System.getProperty("java.class.path"), sourceFile.toString());
    var arguments =
        new ArrayList<>(List.of("--create", "--no-manifest", "--file=" + root + ".jar"));
    for (Class<?> type : bundledClasses) {
      String library = type.getProtectionDomain().getCodeSource().getLocation().getPath();
      if (Files.isDirectory(Path.of(library))) {
        Collections.addAll(arguments, "-C", library, "dev");
      } else {
        runTool("jar", "--extract", "--file=" + library, "--dir=" + root, "com", "dev", "org");
      }
    }
    Collections.addAll(arguments, "-C", root.toString(), ".");
    runTool("jar", arguments.toArray(String[]::new));
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
