package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage.Problem;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the nodes report about their disks and the object store. */
final class NodeProblems {
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);

  private record Report(Incarnation source, String description, long nanoTime) {}

  private final EventLoop loop;
  private final Membership membership;
  private final Map<NodeId, Report> diskReports = new TreeMap<>();
  private final Map<NodeId, Report> storeReports = new TreeMap<>();

  NodeProblems(EventLoop loop, Membership membership) {
    this.loop = loop;
    this.membership = membership;
  }

  void recordProblem(Incarnation source, Problem problem) {
    Map<NodeId, Report> reports =
        switch (problem.resource()) {
          case DISK -> diskReports;
          case OBJECT_STORE -> storeReports;
        };
    reports.put(source.node(), new Report(source, problem.description(), loop.getNanoTime()));
  }

  /** Forgets the problems that are no longer reported. Call it often. */
  void removeExpiredReports() {
    storeReports.values().removeIf(this::isExpired);
    diskReports.values().removeIf(report -> isExpired(report) && !isAwaited(report.source));
  }

  List<NodeId> listNodesWithHungDisks() {
    return diskReports.values().stream()
        .filter(report -> !isExpired(report))
        .map(report -> report.source.node())
        .toList();
  }

  Optional<String> findDiskProblem(Incarnation source) {
    return Optional.ofNullable(diskReports.get(source.node()))
        .filter(report -> report.source.equals(source))
        .map(Report::description);
  }

  /** Returns one entry per disk, and one for the object store, which all nodes share. */
  List<String> describeWaits() {
    var waits = new ArrayList<String>();
    storeReports.values().stream()
        .findFirst()
        .map(
            report ->
                "%s waits for the object store%s: %s"
                    .formatted(
                        report.source.node(),
                        storeReports.size() > 1 ? " (" + storeReports.size() + " nodes do)" : "",
                        report.description))
        .ifPresent(waits::add);
    diskReports.forEach(
        (node, report) -> waits.add(node + " waits for its disk: " + report.description));
    return waits;
  }

  /** A node leaves the cluster while its disk hangs, and can then repeat no report. */
  private boolean isAwaited(Incarnation source) {
    Member member = membership.getMember(source.node());
    return member != null
        && member.getIncarnation().equals(source)
        && member.status() == Member.Status.FENCED
        && (member.descriptor().isCoordinator()
            || membership.getAllocatedNodes().contains(source.node()));
  }

  private boolean isExpired(Report report) {
    return loop.getNanoTime() - report.nanoTime > REPORT_LIFETIME.toNanos();
  }
}
