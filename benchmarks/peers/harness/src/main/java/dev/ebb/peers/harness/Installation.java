package dev.ebb.peers.harness;

import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files of the checkout. */
final class Installation {
  private static final Path HOME = Path.of(System.getProperty("ebb.home", "")).toAbsolutePath();

  private Installation() {}

  static Path resolvePath(String relativePath) {
    return HOME.resolve(relativePath);
  }

  static Path getLauncher() {
    return HOME.resolve("bin", "ebb");
  }

  static Path getModuleDirectory(String name) {
    return HOME.resolve("benchmarks", "peers", name);
  }

  /** Returns the command that runs a main class of a module, on this JVM's own JDK. */
  static List<String> createJavaCommand(
      String module, String className, List<String> jvmOptions, String... arguments) {
    Path target = getModuleDirectory(module).resolve("target");
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + getModuleDirectory("setups").resolve("jvm.options"));
    command.addAll(jvmOptions);
    command.addAll(
        List.of("-classpath", target.resolve("classes") + ":" + target.resolve("lib", "*")));
    command.add("dev.ebb.peers." + module + "." + className);
    command.addAll(List.of(arguments));
    return command;
  }

  /** Reads a setup, on top of the one that its setting {@code extends} names. */
  static Settings readSetup(String name) throws IOException {
    Path file = getModuleDirectory("setups").resolve(name + ".properties");
    if (!Files.exists(file)) {
      throw new IllegalArgumentException("setup '" + name + "' has no file " + file);
    }
    Settings settings = Settings.readFile(file);
    String parentName = settings.values().get("extends");
    return parentName == null ? settings : readSetup(parentName).withOverrides(settings.values());
  }
}
