package dev.ebb.cli.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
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

  /**
   * Leaves it 6% in all. With far less, callers spin while it is preempted: see
   * journal/decisions/latency-tail.md.
   */
  private static final int WARM_COMPILER_NICE_INCREMENT = 7;

  private static final String COMPILER_NAME = "C2 CompilerThre";
  private static final int PRIO_PROCESS = 0;

  /**
   * Such a thread does not preempt the one that wakes it, which has just requested a compilation.
   */
  private static final int SCHED_BATCH = 3;

  private JvmThreadPriority() {}

  /** Lowers the threads that exist. Those that they start later inherit the priority. */
  public static void lowerBackgroundThreads() {
    lowerThreads(List.of(COMPILER_NAME, "G1 Conc#"), NICE_INCREMENT);
  }

  /** Lowers the compiler further, once the code that matters is compiled. */
  static void lowerWarmCompiler() {
    lowerThreads(List.of(COMPILER_NAME), WARM_COMPILER_NICE_INCREMENT);
  }

  private static void lowerThreads(List<String> namePrefixes, int niceIncrement) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"));
        Arena arena = Arena.ofConfined()) {
      MethodHandle getPriority = linkFunction("getpriority", JAVA_INT, JAVA_INT);
      MethodHandle setPriority = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
      MethodHandle setScheduler = linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
      MemorySegment staticPriority = arena.allocateFrom(JAVA_INT, 0);
      for (Path thread : threads.filter(each -> hasName(each, namePrefixes)).toList()) {
        int threadId = Integer.parseInt(thread.getFileName().toString());
        int nice = (int) getPriority.invokeExact(PRIO_PROCESS, threadId);
        var _ = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, nice + niceIncrement);
        var _ = (int) setScheduler.invokeExact(threadId, SCHED_BATCH, staticPriority);
      }
    } catch (Throwable failure) {
      LOG.warn("Cannot lower the priority of the JVM's background threads", failure);
    }
  }

  private static boolean hasName(Path thread, List<String> prefixes) {
    try {
      String name = Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1);
      return prefixes.stream().anyMatch(name::startsWith);
    } catch (IOException _) {
      return false; // The thread has exited.
    }
  }

  @SuppressWarnings("restricted") // Each function returns an int, and has the given parameters.
  private static MethodHandle linkFunction(String name, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
