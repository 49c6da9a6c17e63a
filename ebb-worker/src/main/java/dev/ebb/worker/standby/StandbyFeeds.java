package dev.ebb.worker.standby;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.state.ChangeFeed;
import dev.ebb.worker.commit.ScanPacer;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds the standbys of a worker's tasks, where the leader has assigned them. */
public final class StandbyFeeds {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyFeeds.class);
  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(64).toNanos();

  /** The wait after a task's feed has failed. It grows, since each new feed costs a seed. */
  private record Backoff(long durationNanos, long endNanos) {}

  private final FeedServices services;
  private final WorkerServices worker;
  private final TaskTable table;
  private final SequencedMap<Incarnation, StandbyLink> links = new LinkedHashMap<>();
  private final Map<TaskId, StandbyFeed> feeds = new HashMap<>();
  private final Map<TaskId, Backoff> backoffs = new HashMap<>();
  private final ScanPacer assignmentScans = new ScanPacer();
  private Map<TaskId, Incarnation> assignedWorkers = new TreeMap<>();

  /** A leader that keeps no standbys sends no assignments. */
  private boolean keepsStandbys;

  StandbyFeeds(FeedServices services, TaskTable table) {
    this.services = services;
    this.table = table;
    worker = services.worker();
  }

  /** Returns the task's feed to {@code holder}, which replaces one to any other worker. */
  public StandbyFeed openFeed(OwnedTask owned, Member holder) {
    StandbyFeed existing = feeds.get(owned.getTask().getId());
    if (existing != null && existing.isFeeding(owned, holder.getIncarnation())) {
      return existing;
    }
    StandbyFeed feed = createFeed(owned, holder);
    feed.start();
    return feed;
  }

  /**
   * Feeds the previous owner of a task that has just arrived, whose store {@code changes} continue.
   */
  void resumeFeed(TaskId task, Incarnation previousOwner, ChangeFeed changes) {
    OwnedTask owned = table.getOwnedTask(task);
    Member holder = worker.control().findLiveMember(previousOwner);
    if (owned == null || holder == null) {
      changes.close();
    } else {
      assignedWorkers.put(task, previousOwner);
      createFeed(owned, holder).openStream(changes, /* isResumed= */ true);
    }
  }

  void assignStandbys(Map<TaskId, Incarnation> workersByTask) {
    backoffs
        .keySet()
        .removeIf(task -> !Objects.equals(workersByTask.get(task), assignedWorkers.get(task)));
    assignedWorkers = new TreeMap<>(workersByTask);
    keepsStandbys = true;
    assignmentScans.requestScan();
  }

  void tick() {
    long nowNanos = worker.loop().getNanoTime();
    services.budget().refillBytes(nowNanos);
    if (assignmentScans.tryStartScan(assignedWorkers.size())) {
      assignedWorkers.forEach((task, holder) -> followAssignment(task, holder, nowNanos));
    }
    for (StandbyLink link : List.copyOf(links.values())) {
      if (link.isUsed() && worker.control().findLiveMember(link.getHolder()) != null) {
        link.tick(nowNanos);
      } else {
        links.remove(link.getHolder());
        link.close("its worker is fenced");
      }
    }
    if (!links.isEmpty()) {
      StandbyLink first = links.firstEntry().getValue();
      links.putLast(first.getHolder(), first); // The links take turns at the budget.
    }
  }

  void close() {
    feeds.clear();
    links.values().forEach(link -> link.close("its owner has stopped"));
    links.clear();
  }

  private StandbyFeed createFeed(OwnedTask owned, Member holder) {
    TaskId task = owned.getTask().getId();
    StandbyFeed existing = feeds.remove(task);
    if (existing != null) {
      existing.close("the task has another standby");
    }
    StandbyLink link = links.get(holder.getIncarnation());
    if (link == null || !link.isOpen()) {
      link = new StandbyLink(worker, holder);
      Optional.ofNullable(links.put(holder.getIncarnation(), link))
          .ifPresent(broken -> broken.close("the connection closed"));
    }
    long startNanos = worker.loop().getNanoTime();
    var feed =
        new StandbyFeed(
            services,
            owned,
            link,
            this::keepsStores,
            (closed, reason) -> onFeedClosed(owned, closed, startNanos, reason));
    feeds.put(task, feed);
    return feed;
  }

  private boolean keepsStores() {
    return keepsStandbys;
  }

  private void followAssignment(TaskId task, Incarnation holder, long nowNanos) {
    OwnedTask owned = table.getOwnedTask(task);
    StandbyFeed feed = feeds.get(task);
    Backoff backoff = backoffs.get(task);
    Member member = worker.control().findLiveMember(holder);
    if (owned != null
        && member != null
        && owned.getTask().isRunning()
        && (feed == null || !feed.isMigrating())
        && (backoff == null || nowNanos - backoff.endNanos >= 0)) {
      var _ = openFeed(owned, member);
    }
  }

  private void onFeedClosed(OwnedTask owned, StandbyFeed feed, long startNanos, String reason) {
    TaskId task = owned.getTask().getId();
    if (!feeds.remove(task, feed) || owned.isClosed()) {
      return;
    }
    LOG.info("{} has lost its standby on {}: {}", task, feed.getHolder().node(), reason);
    long nowNanos = worker.loop().getNanoTime();
    Backoff previous = backoffs.get(task);
    long durationNanos =
        previous == null || nowNanos - startNanos > MAX_BACKOFF_NANOS
            ? MIN_BACKOFF_NANOS
            : Math.min(2 * previous.durationNanos, MAX_BACKOFF_NANOS);
    backoffs.put(task, new Backoff(durationNanos, nowNanos + durationNanos));
  }
}
