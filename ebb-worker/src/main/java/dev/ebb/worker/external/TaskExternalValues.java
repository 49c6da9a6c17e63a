package dev.ebb.worker.external;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.operator.ExternalValueSource;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.format.ReplacementCount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Has one task wait for an external value as it waits for a state read. */
public final class TaskExternalValues implements ExternalValueSource {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  @FunctionalInterface
  private interface Loader {
    /** See {@link ExternalValueStore#decideEntry} for {@code isAbandoned}. */
    CompletableFuture<?> startLoad(boolean isAbandoned);
  }

  private record Miss(Loader loader, BooleanSupplier isLoaded) {}

  private record Failure(Miss miss, String description) {}

  private final EventLoop loop;
  private final ExternalValueCache cache;

  /** The first since the last wait, since the calls after it are speculative. */
  private @Nullable Miss miss;

  private @Nullable Failure failure;

  /** A replacement takes effect with the next block, since the log has one count per block. */
  private final Map<String, List<Bytes>> blockHistoriesByKey = new HashMap<>();

  private final Set<String> awaitedKeys = new HashSet<>();
  private final List<ReplacementCount> replacementCounts = new ArrayList<>();
  private @Nullable List<ReplacementCount> loggedCounts;

  TaskExternalValues(EventLoop loop, ExternalValueCache cache) {
    this.loop = loop;
    this.cache = cache;
  }

  @Override
  public Optional<Bytes> findValue(ExternalValue value, long timeMs) {
    try {
      return cache.findValue(value, timeMs);
    } catch (StateUnavailableException _) {
      throw recordMiss(
          isAbandoned -> cache.loadEntry(value, timeMs, isAbandoned),
          () -> cache.getEntry(value.getKey()).decidesTime(timeMs));
    }
  }

  @Override
  public List<Bytes> findHistory(ReplaceableValue value, long timeMs) {
    List<Bytes> history = blockHistoriesByKey.get(value.getKey());
    if (history != null) {
      return history;
    }
    Optional<Bytes> first = findValue(value, timeMs);
    if (first.isEmpty()) {
      return List.of();
    }
    ValueMonitor monitor = cache.getMonitor(value.getKey(), first.get());
    history =
        loggedCounts == null
            ? getCurrentHistory(monitor, value)
            : getLoggedHistory(monitor, loggedCounts);
    blockHistoriesByKey.put(value.getKey(), history);
    if (history.size() > 1) {
      replacementCounts.add(new ReplacementCount(monitor.getKeyHash(), history.size() - 1));
    }
    return history;
  }

  /** {@code loggedCounts} is null unless an earlier owner has logged the block's result. */
  public void beginBlock(@Nullable List<ReplacementCount> loggedCounts) {
    this.loggedCounts = loggedCounts;
    blockHistoriesByKey.clear();
    awaitedKeys.clear();
    replacementCounts.clear();
  }

  /** Returns what the current block has seen. */
  public List<ReplacementCount> listReplacementCounts() {
    return List.copyOf(replacementCounts);
  }

  /**
   * Runs {@code action} when the undone call should be repeated.
   *
   * @param isSuperseded whether a later version of the pipeline waits for the call's block. It may
   *     correct the service's address, so a value that cannot be fetched then counts as absent.
   */
  public void whenMissIsLoaded(boolean isSuperseded, Runnable action) {
    Miss current = miss;
    miss = null;
    if (current == null) {
      action.run();
      return;
    }
    loop.whenComplete(
        current.loader.startLoad(isSuperseded && describeWait().isPresent()),
        _ -> action.run(),
        cause -> {
          failure = new Failure(current, "it waits for an external value: " + cause.getMessage());
          loop.schedule(RETRY_DELAY, action);
        });
  }

  /** Returns why the last request has failed, unless any task has loaded its value since. */
  public Optional<String> describeWait() {
    if (failure != null && failure.miss.isLoaded.getAsBoolean()) {
      failure = null; // The value can become outdated again.
    }
    return Optional.ofNullable(failure).map(Failure::description);
  }

  private List<Bytes> getCurrentHistory(ValueMonitor monitor, ReplaceableValue value) {
    List<Bytes> history =
        cache.mayFetch()
            ? monitor.findCurrentHistory(value, awaitedKeys.contains(value.getKey()))
            : monitor.getHistory();
    if (history == null) {
      throw recordMiss(
          _ -> monitor.awaitCheck(value).thenRunAsync(() -> awaitedKeys.add(value.getKey()), loop),
          () -> !monitor.isOutdated());
    }
    return history;
  }

  private List<Bytes> getLoggedHistory(ValueMonitor monitor, List<ReplacementCount> counts) {
    int size =
        1
            + counts.stream()
                .filter(each -> each.keyHash() == monitor.getKeyHash())
                .mapToInt(ReplacementCount::count)
                .sum();
    if (monitor.getHistory().size() < size) {
      throw recordMiss(_ -> monitor.loadHistory(size), () -> monitor.getHistory().size() >= size);
    }
    return List.copyOf(monitor.getHistory().subList(0, size));
  }

  private StateUnavailableException recordMiss(Loader loader, BooleanSupplier isLoaded) {
    miss = miss != null ? miss : new Miss(loader, isLoaded);
    return StateUnavailableException.READS_PENDING;
  }
}
