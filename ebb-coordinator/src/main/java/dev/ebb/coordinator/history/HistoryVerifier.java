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
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leader may act on its metadata, for one term, and uploads that metadata.
 *
 * <p>Raft cannot notice that a majority has returned with old or empty disks, so the metadata is
 * compared with witnesses: the position that leaders keep in the object store, and the one that
 * each subscribing node has seen. The leader does not wait for the object store if a majority of
 * the coordinators has not restarted, since Raft has then lost nothing.
 */
public final class HistoryVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryVerifier.class);
  private static final Duration STORE_INTERVAL = Duration.ofSeconds(1);

  /** After an upload, the next one waits this long per byte, which bounds the traffic to 1 MB/s. */
  private static final Duration UPLOAD_PAUSE_PER_BYTE = Duration.ofNanos(1000);

  /** A serving leader's metadata changes, and is uploaded, several times within this. */
  private static final Duration MIN_STORE_IDLE_DURATION = Duration.ofSeconds(5);

  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoop loop;
  private final ClusterState state;
  private final MetadataClient metadata;
  private final MetadataStore store;
  private final Set<NodeId> coordinators;
  private final Runnable onChanged;
  private final Command.BeginTerm beginTerm;
  private final Cancellable timer;
  private final Set<NodeId> unrestartedCoordinators = new HashSet<>();

  private final NavigableMap<Long, CompletableFuture<Void>> uploadsByVersion = new TreeMap<>();
  private MetadataStore.@Nullable Stored stored;
  private long storeChangeNanos;
  private long uploadedVersion;
  private Set<NodeId> uploadedNodes;
  private @Nullable HistoryPosition lostPosition;
  private @Nullable String conflict;
  private String storeFailure = "it has not answered yet";
  private boolean isStoreVerified;
  private boolean hasWitnessInStore;
  private boolean isStoreBusy;
  private boolean isStoreDue;
  private boolean isInstalling;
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
    this.store = new MetadataStore(objectStore);
    this.coordinators = coordinators;
    this.onChanged = onChanged;
    storeChangeNanos = loop.getNanoTime();
    // The previous leader's last uploads may have failed, but it gave tasks to no missing node.
    uploadedNodes =
        Stream.concat(
                state.getMembership().getUploadedNodes().stream(),
                state.getOwnerships().listLiveRoutes().stream()
                    .flatMap(route -> Stream.ofNullable(route.owner()))
                    .map(Incarnation::node))
            .collect(Collectors.toUnmodifiableSet());
    beginTerm = new Command.BeginTerm(loop.getRandom().nextLong());
    var _ = metadata.submit(beginTerm);
    timer = loop.schedulePeriodically(STORE_INTERVAL, this::updateStore);
    updateStore();
  }

  /** Returns whether a new cluster may be created, because no witness knows of an earlier one. */
  public boolean mayDeploy() {
    return conflict == null && isStoreVerified && state.getDeployment() == null;
  }

  /** Returns the snapshot that the frozen engine has left, if no leader has imported it yet. */
  public Optional<byte[]> findMigratedSnapshot() {
    return Optional.ofNullable(stored)
        .filter(latest -> latest.isMigrated() && state.getDeployment() == null)
        .map(latest -> latest.content().snapshot());
  }

  public boolean mayServe() {
    return conflict == null
        && isTermBegun()
        && (hasWitnessInStore || 2 * unrestartedCoordinators.size() > coordinators.size());
  }

  /** Returns whether the leader cannot serve because its store is unreachable or foreign. */
  public boolean lacksStore() {
    return !mayServe()
        && (!isStoreVerified
            || (stored != null && state.getDeployment() != null && !isOwnStore(stored)));
  }

  public boolean isUploadOverdue() {
    return mayServe() && loop.getNanoTime() - storeChangeNanos > UPLOAD_TIMEOUT.toNanos();
  }

  /** Returns why the leader does not serve or cannot upload, if so. */
  public Optional<String> describeWait() {
    if (isUploadOverdue()) {
      return Optional.of(
          "no log or checkpoint is deleted until the leader can upload the metadata: "
              + storeFailure);
    }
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
    if (seen == null) {
      return;
    }
    // A starting node may remember an earlier cluster, which must not keep a new one from starting.
    if (seen.clusterId().equals(state.getClusterId())
        || (node != null && state.getDeployment() == null)) {
      verifyNodePosition(node == null ? "a starting node" : node.node().toString(), seen);
    }
    if (node != null
        && metadata.findLiveMember(node) != null
        && coordinators.contains(node.node())) {
      unrestartedCoordinators.add(node.node());
    }
  }

  /** Returns the version up to which nodes may delete what the metadata no longer names. */
  public long getUploadedVersion() {
    return state.getRecovery().isPending() ? 0 : uploadedVersion;
  }

  /** Completes once the object store has the present state, unless the term ends before that. */
  public CompletableFuture<Void> awaitUpload() {
    long version = state.getPosition().version();
    return version <= uploadedVersion
        ? CompletableFuture.completedFuture(null)
        : uploadsByVersion.computeIfAbsent(version, _ -> new CompletableFuture<>());
  }

  /**
   * Returns whether a recovery would look for logs on {@code node}. Only then may it get a task.
   */
  public boolean isInUploadedSnapshot(NodeId node) {
    return uploadedNodes.contains(node);
  }

  /**
   * Starts to replace lost metadata by the latest snapshot, and returns what that waits for.
   *
   * @throws IllegalArgumentException if the object store has no snapshot of this cluster
   */
  public String installSnapshot() {
    if (conflict == null || !isStoreVerified) {
      return "the metadata must be compared with the object store: " + storeFailure;
    }
    if (stored == null || (state.getDeployment() != null && !isOwnStore(stored))) {
      throw new IllegalArgumentException("--store has no snapshot of this cluster's metadata");
    }
    if (loop.getNanoTime() - storeChangeNanos < MIN_STORE_IDLE_DURATION.toNanos()) {
      return "checking that no other coordinators use the object store";
    }
    if (!isInstalling) {
      isInstalling = true;
      MetadataStore.Content content = stored.content();
      submitSnapshot(
          state.containsPosition(content.position()) ? state.createSnapshot() : content.snapshot(),
          content.timeMs());
    }
    return "installing the snapshot";
  }

  /** Uploads the present state now, and not at the next interval. */
  public void updateStore() {
    isStoreDue = isStoreBusy;
    if (isClosed || isStoreBusy) {
      return;
    }
    MetadataStore.Stored previous = stored;
    if (lostPosition != null
        && previous != null
        && isOwnStore(previous)
        && previous.content().lostPosition() == null) {
      MetadataStore.Content content = previous.content();
      var marked =
          new MetadataStore.Content(
              content.position(), lostPosition, content.timeMs(), content.snapshot());
      callStore(() -> store.replaceLatest(previous, marked), this::verifyStore);
    } else if (conflict != null || !isStoreVerified) {
      boolean isNewCluster = state.getDeployment() == null;
      callStore(
          () ->
              isNewCluster && !store.objectStore().isInitialized()
                  ? Optional.empty()
                  : store.readLatest(),
          this::verifyStore);
    } else if (isTermBegun()
        && state.getDeployment() != null
        && uploadedVersion < state.getPosition().version()) {
      uploadState(previous);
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

  private boolean isOwnStore(MetadataStore.Stored latest) {
    return latest.content().position().clusterId().equals(state.getClusterId());
  }

  private void submitSnapshot(byte[] snapshot, long timeMs) {
    List<RecoveryStep> parts = RecoveryStep.splitSnapshot(snapshot);
    for (RecoveryStep part : parts) {
      var _ = metadata.submit(new Command.Recover(part));
    }
    var _ =
        metadata.submit(
            new Command.Recover(
                new RecoveryStep.InstallSnapshot(
                    parts.size(), loop.getRandom().nextLong(), timeMs)));
  }

  private void verifyStore(Optional<MetadataStore.Stored> latest) {
    HistoryPosition previousPosition = stored == null ? null : stored.content().position();
    stored = latest.orElse(null);
    isStoreDue |= !isStoreVerified;
    // No node joins before the first upload, and the object is never deleted.
    isStoreVerified = latest.isPresent() || metadata.getMembers().isEmpty();
    if (!isStoreVerified) {
      storeFailure = "it is not the store of cluster " + state.getClusterId();
      isStoreDue = false;
    }
    if (latest.isEmpty() || findMigratedSnapshot().isPresent()) {
      return;
    }
    MetadataStore.Content content = latest.get().content();
    if (!content.position().equals(previousPosition)) {
      storeChangeNanos = loop.getNanoTime();
    }
    verifyPosition("the object store", content.position());
    if (content.lostPosition() != null) {
      verifyNodePosition("the object store", content.lostPosition());
    }
    hasWitnessInStore = content.position().version() >= state.getRecovery().getFirstVersion();
    if (conflict == null) {
      uploadedVersion = content.position().version();
      while (!uploadsByVersion.isEmpty() && uploadsByVersion.firstKey() <= uploadedVersion) {
        uploadsByVersion.pollFirstEntry().getValue().complete(null);
      }
    }
  }

  private void verifyNodePosition(String witness, HistoryPosition position) {
    if (conflict != null || position.version() < state.getRecovery().getFirstVersion()) {
      return;
    }
    verifyPosition(witness, position);
    if (conflict != null && position.clusterId().equals(state.getClusterId())) {
      lostPosition = position; // Stored, so that the evidence outlasts a node's process.
      updateStore();
    }
  }

  private void verifyPosition(String witness, HistoryPosition position) {
    if (conflict != null || state.containsPosition(position)) {
      return;
    }
    String description = describeConflict(witness, position);
    conflict = description;
    // A deposed leader is behind its witnesses too, but cannot commit.
    loop.whenSucceeded(metadata.submit(beginTerm), _ -> LOG.error("Not leading: {}", description));
  }

  private String describeConflict(String witness, HistoryPosition position) {
    if (position.clusterId().equals(state.getClusterId())) {
      return ("the coordinators have lost metadata: %s has seen version %d, which is not in their"
              + " history; a majority of them has returned with old or empty disks. If no"
              + " current disk is left, run 'ebb recover'")
          .formatted(witness, position.version());
    }
    if (state.getDeployment() != null) {
      return "%s belongs to cluster %s, but the coordinators to cluster %s; check the leader's --store"
          .formatted(witness, position.clusterId(), state.getClusterId());
    }
    return ("%s belongs to cluster %s, of which the coordinators have no metadata; either they have"
            + " lost their disks, which 'ebb recover' repairs, or this is another cluster,"
            + " which needs a store of its own")
        .formatted(witness, position.clusterId());
  }

  private void uploadState(MetadataStore.@Nullable Stored previous) {
    var content =
        new MetadataStore.Content(
            state.getPosition(),
            null,
            loop.getWallTimeMs(),
            state.createSnapshotWithoutCredentials());
    Set<NodeId> nodes = Set.copyOf(state.getMembership().listExpectedNodes());
    int lastGeneration = state.getMembership().getLastGeneration();
    callStore(
        () -> store.replaceLatest(previous, content),
        latest -> {
          verifyStore(latest);
          if (uploadedVersion == content.position().version()) {
            uploadedNodes = nodes;
            recordUpload(lastGeneration);
          }
        });
  }

  /** Tells the next leader, which may be elected while the object store is down. */
  private void recordUpload(int lastGeneration) {
    if (!state.getMembership().listUnrecordedNodes(lastGeneration).isEmpty()) {
      var _ = metadata.submit(new Command.RecordUpload(lastGeneration));
    }
  }

  private void endPause() {
    isStoreBusy = false;
    if (isStoreDue) {
      updateStore();
    }
  }

  private <T> void callStore(Callable<T> operation, Consumer<T> onSuccess) {
    isStoreBusy = true;
    loop.whenComplete(
        loop.offload(operation),
        result -> {
          if (!isClosed) {
            onSuccess.accept(result);
            onChanged.run();
            int sizeBytes = stored == null ? 0 : stored.content().snapshot().length;
            loop.schedule(UPLOAD_PAUSE_PER_BYTE.multipliedBy(sizeBytes), this::endPause);
          }
        },
        failure -> {
          isStoreBusy = false;
          storeFailure = failure.toString();
        });
  }
}
