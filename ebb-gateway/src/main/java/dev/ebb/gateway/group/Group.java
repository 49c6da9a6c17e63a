package dev.ebb.gateway.group;

import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.security.User;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * One consumer group on the worker that coordinates it. No consumer learns its assignment before
 * the generation is stored, so two workers that both claim the group cannot both hand one out.
 */
public final class Group {
  /** The phases of a rebalance, with Kafka's names for them. */
  public enum State {
    EMPTY("Empty"),
    JOINING("PreparingRebalance"),
    SYNCING("CompletingRebalance"),
    RECONCILING("Reconciling"),
    STABLE("Stable");

    private final String kafkaName;

    State(String kafkaName) {
      this.kafkaName = kafkaName;
    }

    public String getKafkaName() {
      return kafkaName;
    }
  }

  private static final Duration REFRESH_INTERVAL = Duration.ofHours(1);

  private final EventLoop loop;
  private final CatalogClient catalog;
  private final GroupWriter writer;
  private final Renumbering renumbering;
  private Membership membership;
  private long refreshTimeMs;
  private boolean isClosed;

  Group(EventLoop loop, CatalogClient catalog, GroupRecord stored, Renumbering renumbering) {
    this.renumbering = renumbering;
    this.loop = loop;
    this.catalog = catalog;
    writer = new GroupWriter(loop, catalog, stored, this::close);
    membership = createMembership(stored.generation());
    refreshTimeMs = stored.exists() ? stored.updateTimeMs() : loop.getWallTimeMs();
  }

  public State getState() {
    return membership.getState();
  }

  public Generation getGeneration() {
    return membership.getGeneration();
  }

  /** Returns the classic members, or nothing while the group has others. */
  public Optional<ClassicMembership> selectClassic() {
    switchIfEmpty(/* isIncremental= */ false);
    return membership instanceof ClassicMembership classic
        ? Optional.of(classic)
        : Optional.empty();
  }

  /** Returns the members that use KIP-848, or nothing while the group has others. */
  public Optional<IncrementalMembership> selectIncremental() {
    switchIfEmpty(/* isIncremental= */ true);
    return membership instanceof IncrementalMembership incremental
        ? Optional.of(incremental)
        : Optional.empty();
  }

  /** Stores offsets for a member, or for a client outside any generation if the group is empty. */
  public void commitOffsets(
      MemberIdentity identity,
      int generation,
      List<CommittedOffset> offsets,
      Consumer<Errors> callback) {
    Errors error =
        generation < 0 && getState() == State.EMPTY
            ? Errors.NONE
            : membership.acceptCommit(identity, generation, offsets);
    // A consumer that has outlived a change of the shard count would replace the restored offsets.
    if (error == Errors.NONE && offsets.stream().anyMatch(renumbering::isForeignOffset)) {
      error = Errors.POLICY_VIOLATION;
    }
    if (error == Errors.NONE && !offsets.isEmpty()) {
      storeOwnOffsets(identity, offsets, callback);
    } else {
      callback.accept(error);
    }
  }

  /**
   * Kafka accepts any partition, so applications repeat the last offsets of those that they have
   * lost. Such an offset is no error if the group has reached it.
   */
  private void storeOwnOffsets(
      MemberIdentity identity, List<CommittedOffset> offsets, Consumer<Errors> callback) {
    var own = new ArrayList<CommittedOffset>();
    var others = new ArrayList<CommittedOffset>();
    offsets.forEach(each -> (membership.hasOtherOwner(identity, each) ? others : own).add(each));
    writer.storeOffsets(
        own,
        error ->
            callback.accept(
                error == Errors.NONE && !others.stream().allMatch(writer::hasReachedOffset)
                    ? Errors.STALE_MEMBER_EPOCH
                    : error));
  }

  /** Calls {@code callback} once all changes so far are stored, or with the error of a commit. */
  void flushChanges(Consumer<Errors> callback) {
    if (writer.isIdle()) {
      callback.accept(Errors.NONE);
    } else {
      writer.storeOffsets(List.of(), callback);
    }
  }

  /** Applies the timeouts. */
  void tick() {
    if (!catalog.isLeaderResponsive()) {
      // Responses are ordered, so a waiting commit would block the heartbeats behind it.
      writer.failCommits(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
    membership.applyTimeouts();
    if (getState() == State.STABLE
        && Math.abs(loop.getWallTimeMs() - refreshTimeMs) > REFRESH_INTERVAL.toMillis()) {
      refreshTimeMs = loop.getWallTimeMs();
      writer.storeGeneration(getGeneration(), _ -> {});
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isUnused() {
    return getState() == State.EMPTY && writer.isIdle();
  }

  /** See {@link GroupWriter#authorizeUser}. */
  boolean authorizeUser(User user) {
    return writer.authorizeUser(user);
  }

  /** Sends all waiting clients to look for the coordinator again. */
  void close() {
    isClosed = true;
    membership.close();
    writer.close();
  }

  private void switchIfEmpty(boolean isIncremental) {
    if (getState() == State.EMPTY && membership instanceof IncrementalMembership != isIncremental) {
      Generation last = getGeneration();
      membership =
          createMembership(
              new Generation(last.number(), last.protocolType(), "", List.of(), isIncremental));
    }
  }

  private Membership createMembership(Generation generation) {
    return generation.isIncremental()
        ? new IncrementalMembership(loop, writer, generation, this::close)
        : new ClassicMembership(loop, writer, generation);
  }
}
