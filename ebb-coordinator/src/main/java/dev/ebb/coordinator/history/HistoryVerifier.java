package dev.ebb.coordinator.history;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leader may act on its metadata, for one term.
 *
 * <p>Raft cannot notice that a majority has returned with old or empty disks, so the metadata is
 * compared with witnesses: the position that leaders keep in the object store, and the one that
 * each subscribing node has seen. The leader does not wait for the object store if a majority of
 * the coordinators has not restarted, since Raft has then lost nothing.
 */
public final class HistoryVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryVerifier.class);
  private static final Duration STORE_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ClusterState state;
  private final MetadataClient metadata;
  private final PositionStore store;
  private final Set<NodeId> coordinators;
  private final Runnable onChanged;
  private final Command.BeginTerm beginTerm;
  private final Cancellable timer;
  private final Set<NodeId> unrestartedCoordinators = new HashSet<>();

  /** What the object store may hold of this history. */
  private final List<HistoryPosition> storedPositions = new ArrayList<>();

  private @Nullable HistoryPosition lastStoredPosition;
  private @Nullable HistoryPosition lostPosition;
  private @Nullable String conflict;
  private String storeFailure = "it has not answered yet";
  private boolean isStoreVerified;
  private boolean hasWitnessInStore;
  private boolean isStoreBusy;
  private boolean isStoreDue;
  private boolean isClosed;

  /**
   * Begins the term, and starts to verify {@code state}.
   *
   * @param onChanged runs when the object store has answered
   */
  public HistoryVerifier(
      EventLoop loop,
      ClusterState state,
      MetadataClient metadata,
      ObjectStore objectStore,
      Set<NodeId> coordinators,
      Runnable onChanged) {
    this.loop = loop;
    this.state = state;
    this.metadata = metadata;
    this.store = new PositionStore(objectStore);
    this.coordinators = coordinators;
    this.onChanged = onChanged;
    beginTerm = new Command.BeginTerm(loop.getRandom().nextLong());
    var _ = metadata.submit(beginTerm);
    timer = loop.schedulePeriodically(STORE_INTERVAL, this::updateStore);
    updateStore();
  }

  /** Returns whether a new cluster may be created, because no witness knows of an earlier one. */
  public boolean mayDeploy() {
    return conflict == null && isStoreVerified && state.getDeployment() == null;
  }

  public boolean mayServe() {
    return conflict == null
        && isTermBegun()
        && (hasWitnessInStore || 2 * unrestartedCoordinators.size() > coordinators.size());
  }

  /** Returns why the leader does not serve, if it does not. */
  public Optional<String> describeWait() {
    if (conflict != null || mayServe()) {
      return Optional.ofNullable(conflict);
    }
    return Optional.of(
        "the metadata may be old, and must be compared with the object store: " + storeFailure);
  }

  /** Takes a node as a witness. Call it before the node is served. */
  public void verifySubscription(ControlMessage.Subscribe subscription) {
    HistoryPosition seen = subscription.lastPosition();
    Incarnation node = subscription.incarnation();
    if (seen == null || node == null) {
      return;
    }
    if (state.getDeployment() == null || seen.clusterId().equals(state.getClusterId())) {
      verifyPosition(node.node().toString(), seen);
    }
    if (metadata.findLiveMember(node) != null && coordinators.contains(node.node())) {
      unrestartedCoordinators.add(node.node());
    }
  }

  /** Stores the present position now, and not at the next interval. */
  public void updateStore() {
    isStoreDue = isStoreBusy;
    if (isClosed || isStoreBusy) {
      return;
    }
    if (conflict != null) {
      if (lostPosition != null) {
        storePosition(lostPosition, List.of());
      }
    } else if (!isStoreVerified) {
      boolean isNewCluster = state.getDeployment() == null;
      callStore(
          () ->
              isNewCluster && !store.objectStore().isInitialized()
                  ? List.of()
                  : store.listPositions(),
          this::verifyStore);
    } else if (isTermBegun() && state.getDeployment() != null) {
      storeCurrentPosition();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    timer.cancel();
  }

  private boolean isTermBegun() {
    return state.getPosition().termId() == beginTerm.termId();
  }

  private void verifyStore(List<HistoryPosition> positions) {
    // No node joins before the first position is stored, and the last one is never deleted.
    if (positions.isEmpty() && !metadata.getMembers().isEmpty()) {
      storeFailure = "it is not the store of cluster " + state.getClusterId();
      isStoreDue = false;
      return;
    }
    positions.forEach(position -> verifyPosition("the object store", position));
    storedPositions.addAll(positions);
    isStoreVerified = true;
    hasWitnessInStore = !positions.isEmpty();
    isStoreDue = true;
  }

  private void verifyPosition(String witness, HistoryPosition position) {
    if (conflict != null || state.containsPosition(position)) {
      return;
    }
    String description = describeConflict(witness, position);
    conflict = description;
    if (position.clusterId().equals(state.getClusterId())) {
      lostPosition = position; // Stored, so that the evidence outlasts a node's process.
      updateStore();
    }
    // A deposed leader is behind its witnesses too, but cannot commit.
    loop.whenSucceeded(metadata.submit(beginTerm), _ -> LOG.error("Not leading: {}", description));
  }

  private String describeConflict(String witness, HistoryPosition position) {
    if (position.clusterId().equals(state.getClusterId())) {
      return ("the coordinators have lost metadata: %s has seen version %d, which is not in their"
              + " history; a majority of them has returned with old or empty disks")
          .formatted(witness, position.version());
    }
    return ("%s belongs to cluster %s, of which the coordinators have no metadata; either they have"
            + " lost their disks, or this is another cluster, which needs a store of its own")
        .formatted(witness, position.clusterId());
  }

  private void storeCurrentPosition() {
    HistoryPosition position = state.getPosition();
    // After a failure, the same name is written again, so that an outage does not grow the list.
    boolean isRetry =
        !storedPositions.isEmpty()
            && storedPositions.getLast().termId() == position.termId()
            && !storedPositions.getLast().equals(lastStoredPosition);
    if (!isRetry && !position.equals(lastStoredPosition)) {
      storedPositions.add(position);
    }
    storePosition(storedPositions.getLast(), List.copyOf(storedPositions));
  }

  private void storePosition(HistoryPosition position, List<HistoryPosition> ancestors) {
    if (position.equals(lastStoredPosition)) {
      return;
    }
    callStore(
        () -> store.storePosition(position, ancestors),
        stored -> {
          lastStoredPosition = stored;
          storedPositions.retainAll(List.of(stored));
          hasWitnessInStore = true;
        });
  }

  private <T> void callStore(Callable<T> operation, Consumer<T> onSuccess) {
    isStoreBusy = true;
    loop.whenComplete(
        loop.offload(operation),
        result -> {
          if (!isClosed) {
            onSuccess.accept(result);
            isStoreBusy = false;
            onChanged.run();
            if (isStoreDue) {
              updateStore();
            }
          }
        },
        failure -> {
          isStoreBusy = false;
          storeFailure = failure.toString();
        });
  }
}
