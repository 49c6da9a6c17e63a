package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The members that have become active within the last minute. Their cores are full with compilation
 * and arriving tasks, so a writer that is not new itself prefers other replicas. New writers use
 * each other, or the old members would have to hold all copies of a growing load.
 */
public final class NewMembers {
  private static final long MAX_AGE_NANOS = Duration.ofMinutes(1).toNanos();

  private final Incarnation writer;
  private Map<Incarnation, Long> activationNanos = Map.of();
  private long nowNanos;

  public NewMembers(Incarnation writer) {
    this.writer = writer;
  }

  public void update(Collection<Member> members, long newNanos) {
    nowNanos = newNanos;
    var updated = new HashMap<Incarnation, Long>();
    for (Member member : members) {
      if (member.status() == Member.Status.ACTIVE || member.status() == Member.Status.DRAINING) {
        Incarnation incarnation = member.getIncarnation();
        updated.put(incarnation, activationNanos.getOrDefault(incarnation, nowNanos));
      }
    }
    activationNanos = updated;
  }

  public void setTime(long newNanos) {
    nowNanos = newNanos;
  }

  public boolean shouldAvoid(Member member) {
    return isNew(member.getIncarnation()) && !isNew(writer);
  }

  private boolean isNew(Incarnation member) {
    return nowNanos - activationNanos.getOrDefault(member, nowNanos) < MAX_AGE_NANOS;
  }
}
