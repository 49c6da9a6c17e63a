package dev.ebb.coordinator;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.trace.TraceReport;
import java.util.List;

/** Metadata that several tests need. */
public final class Fixtures {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private Fixtures() {}

  public static Deployment createDeployment(int shardCount) {
    var chain = new Deployment.ChainDescriptor(List.of("count"), shardCount, true, List.of());
    return Deployment.ofChains("test", List.of(chain));
  }

  /** Describes a node that is either a coordinator or a worker. */
  public static NodeDescriptor createDescriptor(
      Incarnation incarnation, Address address, boolean isCoordinator) {
    Address kafkaAddress = isCoordinator ? null : new Address(address.host(), 9092);
    return new NodeDescriptor(
        incarnation,
        isCoordinator,
        address,
        kafkaAddress,
        "",
        1,
        "data",
        1L << 30,
        1L << 36,
        /* isPreemptible= */ false);
  }

  static WorkerReport createWorkerReport(double load, TaskReport... tasks) {
    long busyNanos = (long) (load * INTERVAL_NANOS);
    return new WorkerReport(
        INTERVAL_NANOS,
        1,
        busyNanos,
        load < 1 ? 0 : busyNanos,
        CpuTime.ofLoop(busyNanos),
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(tasks),
        TraceReport.EMPTY);
  }

  static TaskReport createTaskReport(int shard, double load, long cachedBytes) {
    long executionNanos = (long) (load * INTERVAL_NANOS);
    return new TaskReport(
        new TaskId(0, shard),
        TaskReport.Phase.RUNNING,
        "",
        0,
        0,
        0,
        0,
        executionNanos,
        List.of(),
        0,
        cachedBytes,
        cachedBytes,
        false,
        0);
  }
}
