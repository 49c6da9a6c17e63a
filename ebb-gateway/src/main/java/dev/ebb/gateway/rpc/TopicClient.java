package dev.ebb.gateway.rpc;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.gateway.rpc.RpcException.Kind;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.gateway.rpc.RpcMessage.Layout;
import dev.ebb.gateway.rpc.RpcMessage.Topic;
import dev.ebb.runtime.redrive.DeadLetterState;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.worker.ownership.CutService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers, and sends them requests. Any thread but the loop's may call it. Its methods
 * block for a few seconds at most, except for a backup, and throw {@link RpcException}.
 */
public final class TopicClient {
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(25);
  private static final Duration MAX_LAYOUT_AGE = Duration.ofMillis(500);
  private static final Duration MAX_FALLBACK_AGE = Duration.ofSeconds(10);
  private static final Duration LAYOUT_TIMEOUT = Duration.ofMillis(200);
  private static final Duration FIRST_REFRESH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

  private record CachedLayout(Layout layout, long timeNanos) {}

  private final EventLoop loop;
  private final Network network;
  private final CoordinatorList coordinators;
  private final WorkerConnections connections;
  private final BackupRequests backupRequests;
  private volatile List<Address> workers = List.of();
  private volatile List<Address> lastKnownWorkers = List.of();
  private volatile @Nullable Address preferredWorker;
  private volatile @Nullable CachedLayout cachedLayout;

  public TopicClient(EventLoop loop, Network network, CoordinatorList coordinators) {
    this.loop = loop;
    this.network = network;
    this.coordinators = coordinators;
    connections = new WorkerConnections(loop, network);
    backupRequests = new BackupRequests(loop, network, () -> fetchWorkers(Member::isRunning));
  }

  /** Keeps the workers known without requests, so that the first needs no coordinator either. */
  public Cancellable trackWorkers() {
    var isCancelled = new AtomicBoolean();
    loop.execute(() -> refreshWorkers(isCancelled));
    return () -> isCancelled.set(true);
  }

  public Layout getLayout() {
    CachedLayout cached = cachedLayout;
    long ageNanos = cached == null ? Long.MAX_VALUE : loop.getNanoTime() - cached.timeNanos();
    if (cached == null || ageNanos > MAX_FALLBACK_AGE.toNanos()) {
      return fetchLayout();
    }
    return ageNanos >= MAX_LAYOUT_AGE.toNanos()
            && refreshLayout(cached.layout()) instanceof Layout layout
        ? layout
        : cached.layout();
  }

  /** Fails within {@link #RETRY_TIMEOUT}, so that a client soon leaves a node that is cut off. */
  private Layout fetchLayout() {
    long deadlineNanos = loop.getNanoTime() + RETRY_TIMEOUT.toNanos();
    Function<Address, Body> call =
        worker ->
            awaitResult(
                connections.send(worker, new RpcMessage.DescribeTopics()),
                deadlineNanos,
                new RpcMessage.Unavailable());
    return storeLayout((Layout) callAnyWorker(call));
  }

  private <T> T awaitResult(CompletableFuture<T> result, long deadlineNanos, T fallback) {
    return result
        .copy()
        .completeOnTimeout(fallback, deadlineNanos - loop.getNanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }

  /**
   * Returns {@code previous} if the chosen worker is slow. The owners would not see that stall of
   * the writes, and so could make their records late.
   */
  private Body refreshLayout(Layout previous) {
    Address worker = chooseWorker(loop.getNanoTime() + LAYOUT_TIMEOUT.toNanos());
    preferredWorker = null;
    return connections
        .send(worker, new RpcMessage.DescribeTopics())
        .whenComplete(
            (answer, _) -> {
              if (answer instanceof Layout layout) {
                preferredWorker = worker;
                storeLayout(layout);
              }
            })
        .copy()
        .completeOnTimeout(previous, LAYOUT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  public Topic getTopic(String name) {
    List<Topic> known = getLayout().topics();
    // A deploy may have added the topic since.
    List<Topic> topics =
        known.stream().anyMatch(topic -> topic.getName().equals(name))
            ? known
            : fetchLayout().topics();
    return topics.stream()
        .filter(topic -> topic.getName().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new RpcException(
                    Kind.NOT_FOUND,
                    "the pipeline has no topic '"
                        + name
                        + "', but "
                        + topics.stream().map(Topic::getName).toList()));
  }

  public long allocateProducerId() {
    return ((RpcMessage.ProducerId) callAnyWorker(new RpcMessage.AllocateProducerId())).id();
  }

  public void configureTopic(CatalogChange.ConfigureTopic change) {
    storeLayout((Layout) callAnyWorker(new RpcMessage.Configure(change)));
  }

  /** Returns the states of {@code key} in a keyed stage, as a JSON object. */
  public String readState(String stage, String key, StateBudget.Reservation memory) {
    Body answer = callAnyWorker(new RpcMessage.ReadState(stage, key));
    return memory.addState(((RpcMessage.State) answer).json());
  }

  /** Like {@link #readState} for each of {@code keys}, at once. They are no common snapshot. */
  public List<String> readStates(String stage, List<String> keys, StateBudget.Reservation memory) {
    Address worker = chooseWorker();
    List<CompletableFuture<Body>> answers =
        keys.stream()
            .map(
                key ->
                    sendWithRedirect(worker, new RpcMessage.ReadState(stage, key))
                        .whenComplete(
                            (answer, _) -> {
                              if (answer instanceof RpcMessage.State(String json)) {
                                memory.addState(json);
                              }
                            }))
            .toList();
    var states = new ArrayList<String>();
    for (int index = 0; index < keys.size(); index++) {
      states.add(
          switch (awaitAnswer(answers.get(index))) {
            case RpcMessage.State(String json) -> json;
            case RpcMessage.Invalid(String reason) -> throw new RpcException(Kind.INVALID, reason);
            default -> readState(stage, keys.get(index), memory);
          });
    }
    return states;
  }

  private static Body awaitAnswer(CompletableFuture<Body> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RpcException refusal ? refusal : e;
    }
  }

  /** Returns the state of each of {@code ids} in a partition of the dead-letter topic. */
  public List<DeadLetterState> readDeadLetterStates(int partition, List<RedriveHeader.Id> ids) {
    var request = new RpcMessage.ReadDeadLetterStates(partition, ids);
    if (send(getTopic(Pipeline.DEAD_LETTER_TOPIC), partition, request).join()
        instanceof RpcMessage.DeadLetterStateList(List<DeadLetterState> states)) {
      return states;
    }
    prepareRetry();
    throw new RpcException(Kind.UNAVAILABLE, "partition " + partition + " is unavailable");
  }

  public ClusterDescription describeCluster() {
    var request = new RpcMessage.DescribeCluster();
    Body answer =
        callAnyWorker(worker -> backupRequests.callWorkers(List.of(worker), request).getFirst());
    return ((RpcMessage.Description) answer).cluster();
  }

  public List<Address> listRunningWorkers() {
    return backupRequests.listWorkers();
  }

  /**
   * Runs {@code step} on all {@code targets} at once, and combines the answers that arrive in time.
   * It awaits none for the steps that must be repeated within a timeout.
   */
  public List<CutService.TaskProgress> runCutStep(
      List<Address> targets, long cutId, CutService.Step step) {
    var request = new RpcMessage.RunCutStep(cutId, step);
    if (step == CutService.Step.RENEW || step == CutService.Step.RELEASE) {
      backupRequests.sendRequest(targets, request);
      return List.of();
    }
    var tasks = new ArrayList<CutService.TaskProgress>();
    for (Body answer : backupRequests.callWorkers(targets, request)) {
      if (answer instanceof RpcMessage.CutProgress progress) {
        tasks.addAll(progress.tasks());
      }
    }
    return tasks;
  }

  /** Sends {@code request} to the owner of a partition, without blocking. */
  CompletableFuture<Body> send(Topic topic, int partition, Body request) {
    return connections.send(topic.partitions().get(partition).owner(), request);
  }

  /**
   * Returns whether a recent layout names another owner of {@code partition} than {@code topic}.
   */
  boolean hasOwnerChanged(Topic topic, int partition) {
    List<RpcMessage.Partition> current = getTopic(topic.getName()).partitions();
    return partition >= current.size()
        || !Objects.equals(
            current.get(partition).owner(), topic.partitions().get(partition).owner());
  }

  /** Waits briefly, and has the next {@link #getLayout} ask another worker. */
  void prepareRetry() {
    CachedLayout cached = cachedLayout;
    if (cached != null) {
      // It remains the fallback, since that worker may be the one that has failed.
      long staleNanos = loop.getNanoTime() - MAX_LAYOUT_AGE.toNanos();
      cachedLayout = new CachedLayout(cached.layout(), Math.min(cached.timeNanos(), staleNanos));
    }
    preferredWorker = null;
    LockSupport.parkNanos(RETRY_DELAY.toNanos());
  }

  public long getWallTimeMs() {
    return loop.getWallTimeMs();
  }

  long getNanoTime() {
    return loop.getNanoTime();
  }

  private Body callAnyWorker(Body request) {
    return callAnyWorker(worker -> sendWithRedirect(worker, request).join());
  }

  private CompletableFuture<Body> sendWithRedirect(@Nullable Address worker, Body request) {
    return connections
        .send(worker, request)
        .thenCompose(
            answer ->
                answer instanceof RpcMessage.Redirect(Address owner)
                    ? connections.send(owner, request)
                    : CompletableFuture.completedFuture(answer));
  }

  private Body callAnyWorker(Function<Address, Body> call) {
    long deadlineNanos = loop.getNanoTime() + RETRY_TIMEOUT.toNanos();
    do {
      Address worker = chooseWorker(deadlineNanos);
      Body answer = worker == null ? new RpcMessage.Unavailable() : call.apply(worker);
      switch (answer) {
        case RpcMessage.Invalid(String reason) -> throw new RpcException(Kind.INVALID, reason);
        case RpcMessage.Redirect _ -> prepareRetry();
        case RpcMessage.Unavailable() -> {
          workers = workers.stream().filter(other -> !other.equals(worker)).toList();
          prepareRetry();
        }
        default -> {
          preferredWorker = worker;
          return answer;
        }
      }
    } while (loop.getNanoTime() - deadlineNanos < 0);
    throw new RpcException(Kind.UNAVAILABLE, "no worker can serve the request now");
  }

  private @Nullable Address chooseWorker() {
    return chooseWorker(loop.getNanoTime() + RETRY_TIMEOUT.toNanos());
  }

  /** Asks the coordinators only when no known worker is left, so it works while they are down. */
  private @Nullable Address chooseWorker(long deadlineNanos) {
    Address preferred = preferredWorker;
    if (preferred != null) {
      return preferred;
    }
    List<Address> candidates = workers;
    if (candidates.isEmpty()) {
      candidates = fetchWorkers(deadlineNanos);
    }
    return candidates.isEmpty()
        ? null
        : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  private List<Address> fetchWorkers(long deadlineNanos) {
    return awaitResult(
        fetchWorkers(TopicClient::isActive).exceptionally(_ -> lastKnownWorkers),
        deadlineNanos,
        lastKnownWorkers);
  }

  private CompletableFuture<List<Address>> fetchWorkers(Predicate<Member> filter) {
    return CoordinatorClient.fetchView(loop, network, coordinators)
        .orTimeout(RETRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            view ->
                view.content().members().stream()
                    .filter(member -> member.descriptor().isWorker() && filter.test(member))
                    .map(member -> member.descriptor().address())
                    .toList());
  }

  private static boolean isActive(Member member) {
    return member.status() == Member.Status.ACTIVE;
  }

  /** Asks a known worker for the others, and the coordinators only if it does not answer. */
  private void refreshWorkers(AtomicBoolean isCancelled) {
    if (isCancelled.get()) {
      return;
    }
    List<Address> known = lastKnownWorkers;
    // The same worker each time, so that an idle node keeps one connection.
    Address worker =
        known.isEmpty()
            ? null
            : known.get(Math.floorMod(network.getAddress().hashCode(), known.size()));
    loop.whenSucceeded(
        connections
            .send(worker, new RpcMessage.DescribeTopics())
            .thenCompose(
                answer ->
                    answer instanceof Layout layout
                        ? CompletableFuture.completedFuture(layout.workers())
                        : fetchWorkers(TopicClient::isActive).exceptionally(_ -> List.of())),
        found -> {
          if (!found.isEmpty()) {
            lastKnownWorkers = found;
            workers = found;
          }
          loop.schedule(
              known.isEmpty() ? FIRST_REFRESH_INTERVAL : REFRESH_INTERVAL,
              () -> refreshWorkers(isCancelled));
        });
  }

  private Layout storeLayout(Layout layout) {
    workers = layout.workers();
    lastKnownWorkers = workers;
    cachedLayout = new CachedLayout(layout, loop.getNanoTime());
    return layout;
  }
}
