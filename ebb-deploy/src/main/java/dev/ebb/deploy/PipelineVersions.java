package dev.ebb.deploy;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions of the pipeline that a worker's process has loaded: the current one, the earlier
 * ones that tasks still run or replay, and the candidate. It outlives incarnations, and so does the
 * compiled code.
 */
public final class PipelineVersions {
  private static final Logger LOG = LoggerFactory.getLogger(PipelineVersions.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** How long a version stays loaded after a task has last had a handoff from it. */
  private static final Duration SENDER_RETENTION = Duration.ofSeconds(5);

  private record CandidateLoad(Deployment deployment, CompletableFuture<LoadedPipeline> result) {}

  private final EventLoop loop;
  private final VersionLoader loader;
  private final NavigableMap<Integer, CompletableFuture<LoadedPipeline>> loadsByVersion =
      new ConcurrentSkipListMap<>();
  private final Map<Integer, Long> senderUseNanosByVersion = new HashMap<>();
  private final Set<Integer> unloadableVersions = ConcurrentHashMap.newKeySet();
  private final Set<Integer> abandonedVersions = new HashSet<>();
  private final Set<Integer> unrepeatableChains = new HashSet<>();
  private final Set<Integer> versionsWithoutKeyCheck = new HashSet<>();
  private final int coreCount;
  private Deployment current;
  private Set<Integer> promptSenders;
  private Set<Integer> promptTargets;

  /** Kept apart, since its version number may go to another deployment. */
  private @Nullable CandidateLoad candidate;

  /**
   * Loads {@code deployment}, which blocks. All later calls belong on {@code loop}.
   *
   * @throws ExecutionException if the pipeline's code fails
   */
  public PipelineVersions(
      EventLoop loop, ObjectStore store, LoadedPipeline.Loader loader, Deployment deployment)
      throws IOException, ExecutionException {
    this.loop = loop;
    this.loader = new VersionLoader(new ContentStore(store), loader);
    current = deployment;
    promptSenders = deployment.layout().findPromptSenders();
    promptTargets = deployment.layout().findPromptTargets();
    LoadedPipeline loaded = loader.loadPipeline(deployment);
    coreCount = loaded.topologies().size();
    loadsByVersion.put(deployment.getVersion(), CompletableFuture.completedFuture(loaded));
  }

  public int getCoreCount() {
    return coreCount;
  }

  public Deployment getDeployment() {
    return current;
  }

  /** Returns the current layout, which also describes the chains and links of all earlier ones. */
  public Layout getLayout() {
    return current.layout();
  }

  /** See {@link Layout#findPromptSenders}. */
  public boolean isPromptSender(int chain) {
    return promptSenders.contains(chain);
  }

  /** See {@link Layout#findPromptTargets}. */
  public boolean isPromptTarget(int chain) {
    return promptTargets.contains(chain);
  }

  /**
   * Returns one core's instance of {@code version}. If it is not loaded, starts that and returns
   * null.
   */
  public @Nullable Topology findTopology(int version, int coreIndex) {
    discardAbandonedCode();
    CompletableFuture<LoadedPipeline> load = loadsByVersion.get(version);
    if (load == null) {
      Deployment latest = current;
      addLoad(version, loop.offload(() -> loadVersion(latest, version)));
      return null;
    }
    if (load.state() != Future.State.SUCCESS) {
      return null;
    }
    Topology topology = load.resultNow().topologies().get(coreIndex);
    if (abandonedVersions.contains(version)) {
      topology.graph().disableReadAhead();
    }
    return topology;
  }

  /**
   * Releases each version in which a speculative call was abandoned, and returns whether there was
   * one. Its next load does not read ahead.
   */
  public boolean discardAbandonedCode() {
    return loadsByVersion
        .entrySet()
        .removeIf(entry -> releaseIfAbandoned(entry.getKey(), entry.getValue()));
  }

  /** Returns each instance of each loaded version. Any thread may call it. */
  public List<StageGraph> listGraphs() {
    return loadsByVersion.values().stream()
        .filter(load -> load.state() == Future.State.SUCCESS)
        .flatMap(load -> load.resultNow().topologies().stream())
        .map(Topology::graph)
        .toList();
  }

  /** Records that {@code chain} of the current version has not returned from a repeated record. */
  public void addUnrepeatableChain(int chain) {
    unrepeatableChains.add(chain);
  }

  public boolean isUnrepeatable(int chain) {
    return unrepeatableChains.contains(chain);
  }

  /** Records that the check of a stopped task's keys was abandoned, and would be again. */
  public void disableKeyCheck(int version) {
    versionsWithoutKeyCheck.add(version);
  }

  public boolean mayCheckKeys(int version) {
    return !versionsWithoutKeyCheck.contains(version);
  }

  /** Like {@link #findTopology}, for a version that no task of this worker needs to run. */
  public @Nullable Topology findSenderTopology(int version, int coreIndex) {
    senderUseNanosByVersion.put(version, loop.getNanoTime());
    return isUnloadable(version) ? null : findTopology(version, coreIndex);
  }

  /** Returns whether the code of {@code version} has failed to load in this process. */
  public boolean isUnloadable(int version) {
    return unloadableVersions.contains(version);
  }

  /** Loads the next version in the background, in place of any earlier candidate. */
  public CompletableFuture<LoadedPipeline> loadCandidate(Deployment deployment) {
    releaseCandidate();
    candidate =
        new CandidateLoad(
            deployment, loop.offloadAtLowPriority(() -> loader.loadPipeline(deployment)));
    return candidate.result;
  }

  public void releaseCandidate() {
    if (candidate != null) {
      releaseLoad(candidate.result);
      candidate = null;
    }
  }

  /** Makes {@code deployment} current, and returns false if it is no later than the current one. */
  public boolean advanceTo(Deployment deployment) {
    if (deployment.getVersion() <= current.getVersion()) {
      return false;
    }
    current = deployment;
    unrepeatableChains.clear();
    promptSenders = deployment.layout().findPromptSenders();
    promptTargets = deployment.layout().findPromptTargets();
    if (candidate != null && candidate.deployment.equals(deployment)) {
      addLoad(deployment.getVersion(), candidate.result);
      candidate = null;
    }
    return true;
  }

  /** Releases the versions before {@code version}. A replay that needs one loads it again. */
  public void releaseVersionsBefore(int version) {
    senderUseNanosByVersion
        .values()
        .removeIf(useNanos -> loop.getNanoTime() - useNanos > SENDER_RETENTION.toNanos());
    Collection<CompletableFuture<LoadedPipeline>> released =
        loadsByVersion
            .headMap(senderUseNanosByVersion.keySet().stream().reduce(version, Math::min))
            .values();
    released.forEach(this::releaseLoad);
    released.clear();
  }

  private boolean releaseIfAbandoned(int version, CompletableFuture<LoadedPipeline> load) {
    if (load.state() != Future.State.SUCCESS
        || load.resultNow().topologies().stream()
            .noneMatch(each -> each.graph().hasAbandonedCall())) {
      return false;
    }
    LOG.warn("Loading version {} again, since one of its calls was abandoned", version);
    abandonedVersions.add(version);
    releaseLoad(load);
    return true;
  }

  private void addLoad(int version, CompletableFuture<LoadedPipeline> load) {
    loadsByVersion.put(version, load);
    loop.whenComplete(
        load,
        _ -> {},
        failure -> {
          LOG.warn(
              "Cannot load version {} of the pipeline; retrying: {}", version, failure.toString());
          loop.schedule(RETRY_DELAY, () -> loadsByVersion.remove(version, load));
        });
  }

  private LoadedPipeline loadVersion(Deployment latest, int version)
      throws IOException, ExecutionException {
    return loader.loadVersion(latest, version, () -> unloadableVersions.add(version));
  }

  private void releaseLoad(CompletableFuture<LoadedPipeline> load) {
    loop.whenComplete(
        load,
        loaded -> {
          try {
            loaded.resources().close();
          } catch (IOException e) {
            LOG.warn("Cannot release a version of the pipeline: {}", e.toString());
          }
        },
        _ -> {});
  }
}
