package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.control.Prices;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's access to the cluster's history. That is in the object store, so it outlasts all
 * processes, and adds nothing to the replicated state.
 */
public final class Timeline {
  private static final Logger LOG = LoggerFactory.getLogger(Timeline.class);
  private static final int RETAINED_DAY_COUNT = 35;
  private static final int RECENT_PAGE_COUNT = 25;
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CACHE_LIFETIME = Duration.ofMinutes(5);

  private final EventLoop loop;
  private final PageStore store;
  private final Prices prices;

  /** This leader's latest pages, of which the last is open. */
  private final List<RecentPage> recentPages = new ArrayList<>();

  private final Map<LocalDate, CompletableFuture<List<Page>>> cachedDays = new HashMap<>();
  private long revision;
  private long nextWriteNanos;
  private boolean isWriting;

  private static final class RecentPage {
    final Page page;
    boolean isDirty;
    OptionalLong storedRevision = OptionalLong.empty();

    RecentPage(Page page) {
      this.page = page;
    }
  }

  public Timeline(EventLoop loop, ObjectStore objectStore, Prices prices) {
    this.loop = loop;
    this.prices = prices;
    store = new PageStore(objectStore);
    nextWriteNanos = loop.getNanoTime();
  }

  /** Records an event, which the next {@link #addSample} stores. */
  public void addEvent(String kind, String description) {
    addEvent(new Event(loop.getWallTimeMs(), kind, description));
  }

  void addEvent(Event event) {
    openPage().addEvent(event);
    nextWriteNanos = loop.getNanoTime();
  }

  public void addSample(Sample sample) {
    openPage().addSample(sample);
    if (!isWriting && loop.getNanoTime() - nextWriteNanos >= 0) {
      nextWriteNanos = loop.getNanoTime() + WRITE_INTERVAL.toNanos();
      recentPages.stream().filter(recent -> recent.isDirty).findFirst().ifPresent(this::writePage);
    }
  }

  /** Reads up to {@link History#MAX_DURATION}. */
  public CompletableFuture<History> readHistory(long startMs, long endMs) {
    List<CompletableFuture<List<Page>>> days =
        Page.toDay(startMs).datesUntil(Page.toDay(endMs).plusDays(1)).map(this::readDay).toList();
    return CompletableFuture.allOf(days.toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(
            _ -> {
              var pagesById = new TreeMap<Long, Page>();
              days.forEach(day -> day.join().forEach(page -> pagesById.put(page.id(), page)));
              recentPages.forEach(recent -> pagesById.put(recent.page.id(), recent.page.copy()));
              return loop.offload(
                  () -> History.summarizePages(pagesById.values(), startMs, endMs, prices));
            },
            loop);
  }

  private CompletableFuture<List<Page>> readDay(LocalDate day) {
    CompletableFuture<List<Page>> cached = cachedDays.get(day);
    if (cached == null || cached.isCompletedExceptionally()) {
      // A page that may still be rewritten could be deleted between the listing and its read.
      Set<Long> openIds =
          recentPages.reversed().stream()
              .limit(2)
              .map(recent -> recent.page.id())
              .collect(Collectors.toSet());
      cached = loop.offload(() -> store.readPages(day, openIds));
      cachedDays.put(day, cached);
      loop.schedule(CACHE_LIFETIME, () -> cachedDays.keySet().remove(day));
    }
    return cached;
  }

  private Page openPage() {
    long nowMs = loop.getWallTimeMs();
    if (recentPages.isEmpty() || !recentPages.getLast().page.containsTime(nowMs)) {
      recentPages.add(new RecentPage(Page.createEmpty(loop.getRandom().nextLong(), nowMs)));
      if (recentPages.size() > RECENT_PAGE_COUNT) {
        recentPages.removeFirst();
      }
    }
    recentPages.getLast().isDirty = true;
    return recentPages.getLast().page;
  }

  private void writePage(RecentPage recent) {
    Page page = recent.page.copy();
    OptionalLong previousRevision = recent.storedRevision;
    long newRevision = ++revision;
    recent.isDirty = false;
    isWriting = true;
    loop.whenComplete(
        loop.offload(
            () -> {
              store.writePage(page, newRevision);
              if (previousRevision.isPresent()) {
                store.deletePage(page, previousRevision.getAsLong());
              } else {
                store.retainLatestDays(RETAINED_DAY_COUNT);
              }
              return OptionalLong.of(newRevision);
            }),
        storedRevision -> {
          isWriting = false;
          recent.storedRevision = storedRevision;
        },
        failure -> {
          LOG.warn("Cannot store the history, and will retry: {}", failure.toString());
          isWriting = false;
          recent.isDirty = true;
        });
  }
}
