package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The failures that a follower has applied lately. Their leader may fail before it has stored their
 * events, so the next one adds those that the history lacks.
 */
public final class ObservedFailures {
  private static final long LIFETIME_MS = Duration.ofMinutes(1).toMillis();

  /** The fencing of {@code node}, and its event. */
  public record Failure(NodeId node, Event event) {}

  private final EventLoop loop;
  private final Set<Incarnation> standbys = new HashSet<>();
  private final List<Failure> failures = new ArrayList<>();

  public ObservedFailures(EventLoop loop) {
    this.loop = loop;
  }

  public void recordChanges(List<Command> commands, List<Member> changedMembers) {
    for (Member member : changedMembers) {
      Incarnation subject = member.getIncarnation();
      boolean wasStandby = standbys.removeIf(standby -> standby.node().equals(subject.node()));
      if (member.status() == Member.Status.STANDBY) {
        standbys.add(subject);
      } else if (member.status() == Member.Status.FENCED && !wasStandby) {
        removeExpiredFailures();
        EventRecorder.findFailureCause(subject, member, commands, Optional.empty())
            .map(
                cause ->
                    new Event(loop.getWallTimeMs(), Event.FAILURE, subject.node() + " " + cause))
            .ifPresent(event -> failures.add(new Failure(subject.node(), event)));
      }
    }
  }

  public List<Failure> takeFailures() {
    removeExpiredFailures();
    List<Failure> taken = List.copyOf(failures);
    failures.clear();
    return taken;
  }

  private void removeExpiredFailures() {
    failures.removeIf(failure -> loop.getWallTimeMs() - failure.event.timeMs() > LIFETIME_MS);
  }
}
