package dev.ebb.cli.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing compiler and of the collector's concurrent marking. On one
 * core they otherwise take half of a node's start, and half of a worker after each migration and
 * during each marking cycle: see journal/decisions/planner.md. The JVM's own option for this prints
 * a warning unless it runs as root.
 *
 * <p>C1 keeps its priority. The methods in its queue run in the interpreter, and it scans the whole
 * queue for each of them: see journal/decisions/moving-tasks-to-a-new-jvm.md.
 */
public final class JvmThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(JvmThreadPriority.class);

  /** Leaves the compiler a quarter of a contended core, so that an overloaded worker warms up. */
  private static final int NICE_INCREMENT = 5;

  private static final int PRIO_PROCESS = 0;

  /**
   * Such a thread does not preempt the one that wakes it, which has just requested a compilation.
   */
  private static final int SCHED_BATCH = 3;

  private static final int SCHED_IDLE = 5;

  private static final String COMPILER_NAME = "C2 CompilerThre";
  private static final String MARKER_NAME = "G1 Conc#";

  private static final MethodHandle SET_PRIORITY =
      linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_SCHEDULER =
      linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

  private record SystemThread(Path directory) implements CompilerPriority.CompilerThread {
    @Override
    public ThreadSample readSample() {
      return ThreadSample.readSample(directory).orElseThrow();
    }

    @Override
    public void setIdlePolicy(boolean isIdle) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment staticPriority = arena.allocateFrom(JAVA_INT, 0);
        var _ =
            (int)
                SET_SCHEDULER.invokeExact(
                    getId(), isIdle ? SCHED_IDLE : SCHED_BATCH, staticPriority);
      } catch (Throwable failure) {
        LOG.warn("Cannot set the scheduling policy of {}", directory, failure);
      }
    }

    boolean trySetNice(int nice) {
      try {
        return (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, getId(), nice) == 0;
      } catch (Throwable failure) {
        LOG.warn("Cannot set the priority of {}", directory, failure);
        return false;
      }
    }

    /** Leaving SCHED_IDLE needs the same right as lowering the nice value. */
    boolean canLeaveIdlePolicy() {
      int nice = readSample().nice();
      return trySetNice(nice - 1) && trySetNice(nice);
    }

    boolean hasName(String prefix) {
      try {
        return Files.readString(directory.resolve("comm"), StandardCharsets.ISO_8859_1)
            .startsWith(prefix);
      } catch (IOException _) {
        return false; // The thread has exited.
      }
    }

    private int getId() {
      return Integer.parseInt(directory.getFileName().toString());
    }
  }

  private JvmThreadPriority() {}

  /** Lowers the threads that exist. Those that they start later inherit the priority. */
  public static void lowerBackgroundThreads() {
    for (SystemThread thread : listThreads()) {
      if (thread.hasName(COMPILER_NAME) || thread.hasName(MARKER_NAME)) {
        ThreadSample.readSample(thread.directory)
            .ifPresent(sample -> thread.trySetNice(sample.nice() + NICE_INCREMENT));
        thread.setIdlePolicy(false);
      }
    }
  }

  /**
   * Returns the optimizing compiler's thread, if the process has one core, and the right to raise
   * the priority again: CAP_SYS_NICE, or a sufficient RLIMIT_NICE.
   */
  static Optional<CompilerPriority.CompilerThread> findControllableCompiler() {
    return Runtime.getRuntime().availableProcessors() > 1
        ? Optional.empty()
        : listThreads().stream()
            .filter(thread -> thread.hasName(COMPILER_NAME))
            .findFirst()
            .filter(SystemThread::canLeaveIdlePolicy)
            .map(thread -> thread);
  }

  private static List<SystemThread> listThreads() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads.map(SystemThread::new).toList();
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("Cannot list the JVM's threads", failure);
      return List.of();
    }
  }

  @SuppressWarnings("restricted") // Each function returns an int, and has the given parameters.
  private static MethodHandle linkFunction(String name, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
