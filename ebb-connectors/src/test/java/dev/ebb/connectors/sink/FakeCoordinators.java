package dev.ebb.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.catalog.SinkGroups;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A catalog with one sink. */
final class FakeCoordinators {
  static final String TOPIC = "out";
  static final String TARGET = "target";

  final Catalog catalog = new Catalog(Catalog.Snapshot.EMPTY);
  private long revision;

  Connector startSink(ConnectorDefinition.Options options) {
    var definition =
        new ConnectorDefinition(
            "sink",
            "fake",
            TOPIC,
            TARGET,
            1,
            true,
            null,
            options,
            ConnectorDefinition.Settings.NONE);
    changeConnector(new ConnectorChange.Start(definition, ++revision, true));
    return catalog.listConnectors().getFirst();
  }

  void changeConnector(ConnectorChange change) {
    assertThat(
            catalog.apply(FakeTarget.CLUSTER_ID, new CatalogChange.ChangeConnector("sink", change)))
        .isEqualTo(new Outcome.Accepted());
  }

  Map<Integer, SinkCursor> readCursors() {
    var query =
        new CatalogQuery.DescribeGroup(SinkGroups.getGroupId(FakeTarget.CLUSTER_ID, TOPIC, TARGET));
    return SinkCursor.decodeAll(((CatalogAnswer.Group) catalog.answer(query)).group());
  }

  /** Returns a client whose requests and responses each pass through {@code network}. */
  CatalogClient createClient(Executor network) {
    return new CatalogClient() {
      @Override
      public boolean isLeaderResponsive() {
        return true;
      }

      @Override
      public CompletableFuture<CatalogAnswer> queryCatalog(CatalogQuery query) {
        return CompletableFuture.supplyAsync(() -> catalog.answer(query), network)
            .thenApplyAsync(answer -> answer, network);
      }

      @Override
      public CompletableFuture<Outcome> changeCatalog(CatalogChange change) {
        return CompletableFuture.supplyAsync(
                () -> catalog.apply(FakeTarget.CLUSTER_ID, change), network)
            .thenApplyAsync(outcome -> outcome, network);
      }
    };
  }
}
