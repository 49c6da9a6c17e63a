package dev.ebb.gateway.group;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.User;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores one group's changes in order. Those that arrive during an update share the next one. */
final class GroupWriter {
  private static final Logger LOG = LoggerFactory.getLogger(GroupWriter.class);

  private final EventLoop loop;
  private final CatalogClient catalog;
  private final String groupId;
  private final Runnable onConflict;
  private final Map<TopicPartition, Long> storedOffsets = new HashMap<>();
  private long revision;
  private boolean hasOffsets;
  private boolean isClosed;
  private @Nullable String owner;
  private Update queued = new Update();
  private @Nullable Update inFlight;

  private static final class Update {
    final List<CommittedOffset> offsets = new ArrayList<>();
    final List<Consumer<Errors>> commitCallbacks = new ArrayList<>();
    int offsetBytes;
    @Nullable Generation generation;
    Consumer<Errors> generationCallback = _ -> {};

    boolean isEmpty() {
      return generation == null && commitCallbacks.isEmpty();
    }

    void answerCommits(Errors error) {
      List<Consumer<Errors>> callbacks = List.copyOf(commitCallbacks);
      commitCallbacks.clear();
      callbacks.forEach(callback -> callback.accept(error));
    }
  }

  /** Creates a writer that calls {@code onConflict} if another worker has changed the group. */
  GroupWriter(EventLoop loop, CatalogClient catalog, GroupRecord stored, Runnable onConflict) {
    this.loop = loop;
    this.catalog = catalog;
    this.onConflict = onConflict;
    groupId = stored.id();
    revision = stored.revision();
    owner = stored.owner();
    hasOffsets = !stored.offsets().isEmpty();
    stored.offsets().forEach(this::recordOffset);
  }

  /**
   * Returns whether {@code user} may change the group. If that has no owner, the next update stores
   * {@code user} as its owner, unless an administrator is changing a group that exists.
   */
  boolean authorizeUser(User user) {
    if (owner == null
        && (revision == GroupRecord.ABSENT_REVISION || !user.rights().contains(Right.ADMINISTER))) {
      owner = user.name();
    }
    return user.name().equals(owner) || user.isGrantedGroup(groupId);
  }

  /** Returns whether the stored offset of its partition is at least {@code offset}. */
  boolean hasReachedOffset(CommittedOffset offset) {
    return storedOffsets.getOrDefault(getPartition(offset), -1L) >= offset.offset();
  }

  boolean isIdle() {
    return inFlight == null;
  }

  /** Stores {@code generation}. A later one that replaces it in the queue drops its callback. */
  void storeGeneration(Generation generation, Consumer<Errors> callback) {
    queued.generation = generation;
    queued.generationCallback = callback;
    sendUpdate();
  }

  void storeOffsets(List<CommittedOffset> offsets, Consumer<Errors> callback) {
    int sizeBytes = offsets.stream().mapToInt(CommittedOffset::estimateBytes).sum();
    if (isClosed) {
      callback.accept(Errors.NOT_COORDINATOR);
    } else if (sizeBytes > CatalogChange.MAX_PART_BYTES) {
      callback.accept(Errors.INVALID_COMMIT_OFFSET_SIZE);
    } else if (!catalog.isLeaderResponsive()
        || queued.offsetBytes + sizeBytes > CatalogChange.MAX_PART_BYTES) {
      callback.accept(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else {
      queued.offsets.addAll(offsets);
      queued.offsetBytes += sizeBytes;
      queued.commitCallbacks.add(callback);
      sendUpdate();
    }
  }

  void close() {
    isClosed = true;
    failCommits(Errors.NOT_COORDINATOR);
  }

  /** Answers all waiting commits, of which those in flight may still take effect. */
  void failCommits(Errors error) {
    if (inFlight != null) {
      inFlight.answerCommits(error);
    }
    queued.offsets.clear();
    queued.offsetBytes = 0;
    queued.answerCommits(error);
  }

  private void recordOffset(CommittedOffset offset) {
    storedOffsets.put(getPartition(offset), offset.offset());
  }

  private static TopicPartition getPartition(CommittedOffset offset) {
    return new TopicPartition(offset.topic(), offset.partition());
  }

  private void sendUpdate() {
    if (inFlight != null || queued.isEmpty()) {
      return;
    }
    Update update = queued;
    inFlight = update;
    queued = new Update();
    hasOffsets |= !update.offsets.isEmpty();
    // Console consumers make up a group for each run, and commit nothing.
    boolean isObsolete =
        !hasOffsets && update.generation != null && update.generation.members().isEmpty();
    long nextRevision =
        isObsolete ? GroupRecord.ABSENT_REVISION : loop.getRandom().nextLong(1, Long.MAX_VALUE);
    CatalogChange change =
        isObsolete
            ? new CatalogChange.DeleteGroup(groupId, revision)
            : new CatalogChange.UpdateGroup(
                groupId,
                revision,
                nextRevision,
                loop.getWallTimeMs(),
                update.generation,
                List.copyOf(update.offsets),
                owner);
    loop.whenSucceeded(
        catalog.changeCatalog(change), outcome -> finishUpdate(update, nextRevision, outcome));
  }

  private void finishUpdate(Update update, long nextRevision, Outcome outcome) {
    Errors error = Errors.NONE;
    if (outcome.isAccepted()) {
      revision = nextRevision;
      update.offsets.forEach(this::recordOffset);
    } else if (outcome.equals(Catalog.FULL)) {
      LOG.warn("Cannot store a consumer group: delete unused groups to free space");
      error = Errors.UNKNOWN_SERVER_ERROR;
    } else {
      onConflict.run();
      return;
    }
    update.answerCommits(error);
    update.generationCallback.accept(error);
    inFlight = null;
    sendUpdate();
  }
}
