package dev.ebb.gateway.kafka;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.CatalogQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The coordinators' catalog in memory. It belongs to one loop. */
public final class FakeCatalog implements CatalogClient {
  private final Catalog catalog = new Catalog(Catalog.Snapshot.EMPTY);
  private final List<Runnable> delayedRequests = new ArrayList<>();
  private boolean hasLeader = true;
  private final List<Runnable> delayedChanges = new ArrayList<>();
  private boolean areChangesDelayed;

  /** Queries overtake delayed changes, as they do a change that Raft has not committed yet. */
  public void setChangesDelayed(boolean areChangesDelayed) {
    this.areChangesDelayed = areChangesDelayed;
    if (!areChangesDelayed) {
      delayedChanges.forEach(this::runOnLeader);
      delayedChanges.clear();
    }
  }

  void setHasLeader(boolean hasLeader) {
    this.hasLeader = hasLeader;
    if (hasLeader) {
      delayedRequests.forEach(Runnable::run);
      delayedRequests.clear();
    }
  }

  @Override
  public boolean isLeaderResponsive() {
    return hasLeader;
  }

  @Override
  public CompletableFuture<CatalogAnswer> queryCatalog(CatalogQuery query) {
    return CompletableFuture.supplyAsync(() -> catalog.answer(query), this::runOnLeader);
  }

  @Override
  public CompletableFuture<Outcome> changeCatalog(CatalogChange change) {
    return CompletableFuture.supplyAsync(
        () -> catalog.apply("cluster", change),
        areChangesDelayed ? delayedChanges::add : this::runOnLeader);
  }

  private void runOnLeader(Runnable request) {
    if (hasLeader) {
      request.run();
    } else {
      delayedRequests.add(request);
    }
  }
}
