package dev.ebb.coordinator.consensus;

import dev.ebb.cluster.NodeId;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, apart from the disk, how far a member has taken part in Raft. A disk that reaches that
 * position has forgotten nothing, unless the member's id has since run on another machine.
 *
 * <p>To detect that, a member that cannot confirm its disk draws a new token, and registers it with
 * each peer that it probes. A witness counts only while a majority still knows its token. Any
 * thread may call it.
 */
final class LocalWitness {
  private final NodeId self;
  private final Consumer<WitnessFile.Content> storage;
  private final RandomGenerator random;
  private final Map<NodeId, Long> tokens;

  /** The highest term and the last synced entry that a peer or the replica may have relied on. */
  private RaftPosition exposed;

  /** Null while the member has not taken part in Raft under its token. */
  private @Nullable RaftPosition floor;

  LocalWitness(
      NodeId self,
      WitnessFile.Content content,
      Consumer<WitnessFile.Content> storage,
      RandomGenerator random) {
    this.self = self;
    this.storage = storage;
    this.random = random;
    tokens = new TreeMap<>(content.tokens());
    floor = content.position();
    exposed = Objects.requireNonNullElse(floor, RaftPosition.INITIAL);
  }

  /** Call it at each start of Raft, with the position that the disk has. */
  synchronized void verifyDisk(RaftPosition stored) {
    if (floor == null || stored.isLogBehind(exposed)) {
      tokens.clear();
      invalidate();
    }
  }

  synchronized void invalidate() {
    floor = null;
    exposed = RaftPosition.INITIAL;

    recordToken(self, random.nextLong());
  }

  /** Returns the floor from which the member can resume, or null if its disk may be old. */
  synchronized @Nullable RaftPosition findFloor() {
    return floor == null ? null : floor.mergeWith(exposed);
  }

  /** Returns the latest known token of each member, this one included. */
  synchronized Map<NodeId, Long> getTokens() {
    return new TreeMap<>(tokens);
  }

  synchronized long getOwnToken() {
    return Objects.requireNonNull(tokens.get(self));
  }

  synchronized void recordToken(NodeId member, long token) {
    tokens.put(member, token);
    storeContent();
  }

  synchronized void recordFloor(RaftPosition probed) {
    floor = probed;
    storeContent();
  }

  /** Call it before a vote, an acknowledgement or a commit up to {@code position} has an effect. */
  synchronized void recordPosition(RaftPosition position) {
    RaftPosition merged = exposed.mergeWith(position);
    if (!merged.equals(exposed)) {
      exposed = merged;
      storeContent();
    }
  }

  private void storeContent() {
    storage.accept(new WitnessFile.Content(findFloor(), getTokens()));
  }
}
