package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.control.ConnectorReport;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectorSupervisorTest {
  private static final String RECORD_VALUE = "DE89-3704";
  private static final long COMMAND_ID = 7;

  private final TestCluster cluster = new TestCluster(1, 3, false);

  @Test
  void showsARejectionsReasonOnlyToReadersAndToTheSinksCommand() {
    cluster.waitForWorkers(3);
    reportRejection();
    Coordinator leader = cluster.getCoordinator(cluster.getStatus().leaderId());

    assertThat(
            List.of(
                cluster.simulation.await(leader.getStatus(/* includesKeys= */ false)),
                cluster.simulation.await(leader.renewLease("sink", COMMAND_ID + 1))))
        .map(Object::toString)
        .allMatch(text -> text.contains("--skip 0:5") && !text.contains(RECORD_VALUE));
    assertThat(
            List.of(
                cluster.simulation.await(leader.getStatus(/* includesKeys= */ true)),
                cluster.simulation.await(leader.renewLease("sink", COMMAND_ID))))
        .map(Object::toString)
        .allMatch(text -> text.contains(RECORD_VALUE));
  }

  private void reportRejection() {
    var definition =
        new ConnectorDefinition(
            "sink",
            "jdbc",
            "out",
            "payments",
            COMMAND_ID,
            /* isDetached= */ true,
            null,
            new ConnectorDefinition.Options(false, false, null, List.of()),
            ConnectorDefinition.Settings.NONE);
    Problem problem = Problem.createRejection("payments", "out", "0:5", "invalid: " + RECORD_VALUE);
    FakeNode worker = cluster.getNode(3);
    cluster.simulation.await(
        worker.client.changeCatalog(
            new CatalogChange.ChangeConnector(
                "sink", new ConnectorChange.Start(definition, 1, true))));
    worker.client.reportConnectors(List.of(new ConnectorReport("sink", 1, 0, 0, 0, problem)));
    cluster.runForMillis(100);
  }
}
