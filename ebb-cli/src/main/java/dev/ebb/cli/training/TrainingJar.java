package dev.ebb.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.attribute.SourceDebugExtensionAttribute;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A copy of a pipeline's jar whose class files equal those of no other jar, so that a node never
 * loads a pipeline's class from the AOT cache.
 *
 * <p>A pipeline's classes can be unloaded. JDK 25 then leaves them in the cached method profiles,
 * and crashes when it compiles one of those methods: see
 * journal/decisions/start-up-and-idle-cost.md.
 */
final class TrainingJar {
  private static final ClassTransform ADD_MARKER =
      ClassTransform.endHandler(
          builder -> builder.with(SourceDebugExtensionAttribute.of("training".getBytes(UTF_8))));

  private TrainingJar() {}

  static void writeCopy(Path sourceJar, Path targetJar) throws IOException {
    Files.write(targetJar, Files.readAllBytes(sourceJar)); // Files.copy keeps a read-only mode.
    ClassFile format = ClassFile.of();
    try (FileSystem entries = FileSystems.newFileSystem(targetJar);
        Stream<Path> paths = Files.walk(entries.getPath("/"))) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".class")).toList()) {
        Files.write(file, format.transformClass(format.parse(file), ADD_MARKER));
      }
    }
  }
}
