package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.PipelineDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Builds pipeline jars from source text. */
final class TestJars {
  private TestJars() {}

  /** Returns a jar of {@code source}, whose class {@code Definition} is the service provider. */
  static Path compileJar(Path parentDirectory, String source) throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "classes");
    Path services = Files.createDirectories(directory.resolve("META-INF/services"));
    Files.writeString(services.resolve(PipelineDefinition.class.getName()), "Definition");
    Path file = Files.writeString(directory.resolve("Definition.java"), source);
    Path jar = directory.resolveSibling(directory.getFileName() + ".jar");
    runTool("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), file.toString());
    runTool("jar", "--create", "--file=" + jar, "-C", directory.toString(), ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
