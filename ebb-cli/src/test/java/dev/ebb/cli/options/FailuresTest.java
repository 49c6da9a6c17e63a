package dev.ebb.cli.options;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thread's failure ends the process, also where its report cannot be written. */
class FailuresTest {
  @ParameterizedTest
  @ValueSource(strings = {"full-heap", "blocked-report"})
  void haltsTheProcess(String fault) throws Exception {
    assertThat(runProgram(fault, 1)).contains("started");
  }

  @Test
  void passesAFailureToAClassLoaderThatHandlesIt() throws Exception {
    assertThat(runProgram("plugin", 0)).contains("handled PagerClient");
  }

  private static String runProgram(String fault, int expectedExitCode) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                FailingProgram.class.getName(),
                fault)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    return output;
  }

  /** Exits with 0 unless it is halted. */
  static final class FailingProgram {
    private static Object[] retainedList;

    private FailingProgram() {}

    static void main(String[] arguments) throws InterruptedException {
      Failures.haltOnUncaughtFailures();
      Failures.haltOnUncaughtFailures(); // Each node of the AOT cache's training run calls it.
      System.out.println("started");
      if (arguments[0].equals("plugin")) {
        failPluginThread();
        return;
      }
      LockSupport.parkNanos(1); // Links the calls that must work on a full heap.
      long endNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
      Thread.ofPlatform()
          .daemon()
          .start(
              arguments[0].equals("full-heap")
                  ? FailingProgram::fillHeap
                  : FailingProgram::throwBlockingException);
      while (System.nanoTime() - endNanos < 0) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
      retainedList = null;
    }

    private static void failPluginThread() throws InterruptedException {
      final class PluginLoader extends ClassLoader implements Thread.UncaughtExceptionHandler {
        @Override
        public void uncaughtException(Thread thread, Throwable failure) {
          System.out.println("handled " + failure.getMessage());
        }
      }
      var thread =
          new Thread(
              () -> {
                throw new NoClassDefFoundError("PagerClient");
              });
      thread.setContextClassLoader(new PluginLoader());
      thread.start();
      thread.join();
    }

    private static void fillHeap() {
      while (true) {
        retainedList = new Object[] {retainedList};
      }
    }

    private static void throwBlockingException() {
      throw new IllegalStateException() {
        @Override
        public String getMessage() {
          return new CompletableFuture<String>().join();
        }
      };
    }
  }
}
