package dev.ebb.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.metadata.CoordinatorProcess;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.URI;
import picocli.CommandLine.ITypeConverter;

/** What a {@link WorkerProcess} knows of the process that has started it. */
record ParentProcess(CoordinatorProcess coordinator, URI adminUrl, int workerPort) {
  static final String OPTION_NAME = "--parent-process";

  private static final int PR_SET_PDEATHSIG = 1;
  private static final long SIGKILL = 9;

  static final class Converter implements ITypeConverter<ParentProcess> {
    @Override
    public ParentProcess convert(String text) {
      String[] parts = text.split(",", 4);
      return new ParentProcess(
          new CoordinatorProcess(Long.parseLong(parts[0]), Address.parse(parts[1])),
          URI.create(parts[2]),
          Integer.parseInt(parts[3]));
    }
  }

  String formatOption() {
    return "%s=%s,%s,%s,%s"
        .formatted(
            OPTION_NAME, coordinator.processId(), coordinator.address(), adminUrl, workerPort);
  }

  /**
   * Has the kernel kill this process at the end of its parent. Unlike a watching thread, that also
   * works while the process is paused or its heap is full. The calling thread must not end.
   */
  @SuppressWarnings("restricted") // The descriptor is that of prctl(2).
  void bindLifetime() {
    Linker linker = Linker.nativeLinker();
    MethodHandle control =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    int result;
    try {
      result = (int) control.invokeExact(PR_SET_PDEATHSIG, SIGKILL);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call prctl", failure);
    }
    if (result != 0) {
      throw new IllegalStateException("prctl(PR_SET_PDEATHSIG) returned " + result);
    }
    if (ProcessHandle.current()
        .parent()
        .filter(each -> each.pid() == coordinator.processId())
        .isEmpty()) {
      Runtime.getRuntime().halt(0); // It has ended before the call.
    }
  }
}
