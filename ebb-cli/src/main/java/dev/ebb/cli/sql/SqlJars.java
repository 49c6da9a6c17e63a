package dev.ebb.cli.sql;

import dev.ebb.deploy.SqlCompiler;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.function.Function;

/** The two jars of SQL, which are beside {@code ebb.jar} and on no class path. */
public final class SqlJars {
  private SqlJars() {}

  /** Returns the jar of the pipeline that runs a plan. */
  public static Path findRuntimeJar() throws IOException {
    return findJar("ebb-sql");
  }

  /** The class loader ends with the call, so that a node keeps nothing of the compiler. */
  static <T> T callCompiler(Function<SqlCompiler, T> call) throws IOException {
    URL[] jars = {findJar("ebb-sql-compiler").toUri().toURL(), findRuntimeJar().toUri().toURL()};
    try (var loader = new URLClassLoader(jars, SqlCompiler.class.getClassLoader())) {
      return call.apply(ServiceLoader.load(SqlCompiler.class, loader).findFirst().orElseThrow());
    }
  }

  private static Path findJar(String module) throws IOException {
    Path home = Path.of(System.getProperty("ebb.home", "."));
    boolean isCheckout = Files.isDirectory(home.resolve(module));
    Path jar = home.resolve(isCheckout ? module + "/target" : "lib").resolve(module + ".jar");
    if (!Files.isRegularFile(jar)) {
      throw new IOException("SQL needs " + jar + ", which is missing");
    }
    return jar;
  }
}
