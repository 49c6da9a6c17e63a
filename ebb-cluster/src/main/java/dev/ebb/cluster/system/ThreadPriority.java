package dev.ebb.cluster.system;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers a thread's Linux priority, which {@link Thread#setPriority} does not do. */
final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

  /** Gives about a tenth of a contended core, so that background work is slow but never starves. */
  private static final int NICE_INCREMENT = 10;

  @SuppressWarnings("restricted") // The descriptor is that of "int nice(int)".
  private static final MethodHandle NICE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

  private ThreadPriority() {}

  static void lowerCurrentThread() {
    try {
      NICE.invokeExact(NICE_INCREMENT);
    } catch (Throwable failure) {
      LOG.warn("Cannot lower the priority of {}", Thread.currentThread(), failure);
    }
  }
}
