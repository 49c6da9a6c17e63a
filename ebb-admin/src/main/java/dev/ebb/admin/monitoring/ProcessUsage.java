package dev.ebb.admin.monitoring;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The CPU time, the heap in use and the time of garbage collections of a process. */
public record ProcessUsage(long cpuMs, long heapBytes, long collectionMs) {
  /** Returns the usage of this process. */
  public static ProcessUsage measure() {
    return new ProcessUsage(
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }
}
