package dev.ebb.sql.oracle;

import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.simulated.client.BufferingProducer;
import dev.ebb.simulated.client.Topics;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.fault.RandomFaults;
import dev.ebb.simulation.Simulation;
import dev.ebb.sql.SqlPipeline;
import dev.ebb.sql.compiler.ScriptCompiler;
import dev.ebb.sql.plan.Plan;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs a case in a simulated cluster, with faults, changes of its size, and edits of the script.
 */
final class SimulationOracle {
  private static final BufferingProducer.Config PRODUCER_CONFIG =
      new BufferingProducer.Config(Duration.ofSeconds(3), Duration.ofSeconds(1), Integer.MAX_VALUE);

  private final OracleCase oracleCase;
  private final Simulation simulation;
  private final Choices choices;
  private final SimulatedCluster cluster;
  private final Map<String, BufferingProducer> producers = new TreeMap<>();
  private final List<FoldedOutput> folded;
  private byte[] plan;

  SimulationOracle(OracleCase oracleCase) {
    this.oracleCase = oracleCase;
    simulation = new Simulation(oracleCase.seed());
    choices = new Choices(~oracleCase.seed());
    plan = oracleCase.compilePlan();
    cluster =
        new SimulatedCluster(
            simulation, ClusterConfig.draw(simulation.getRandom()), createPipeline(plan));
    folded = oracleCase.outputs().stream().map(FoldedOutput::new).toList();
    var topics = new Topics(cluster);
    oracleCase
        .tables()
        .forEach(
            table ->
                producers.put(
                    table.name(), topics.createProducer(table.name(), 1, PRODUCER_CONFIG)));
    topics.consumePartitions(0, this::createObserver);
  }

  void checkCase(Connection connection) throws SQLException {
    var faults = new Faults(cluster);
    var randomFaults = new RandomFaults(cluster, faults);
    try (var batch = new BatchResults(connection, oracleCase)) {
      for (List<SourceTable.Change> step : oracleCase.steps()) {
        int faultIndex = choices.chooseInt(0, step.size());
        for (int index = 0; index < step.size(); index++) {
          if (index == faultIndex) {
            choices
                .chooseFrom(
                    List.<Runnable>of(
                        randomFaults::injectFault,
                        randomFaults::injectFault,
                        this::scaleCluster,
                        this::deployEdit))
                .run();
          }
          sendChange(step.get(index));
          simulation.runFor(Duration.ofMillis(choices.chooseInt(0, 1) * choices.chooseInt(0, 600)));
        }
        batch.applyChanges(step);
        simulation.runFor(Duration.ofMillis(choices.chooseInt(0, 4000)));
        faults.repairAll();
        awaitResults(batch);
      }
      simulation.runFor(Duration.ofSeconds(10));
      assertResults(runQueries(batch));
    }
  }

  private void sendChange(SourceTable.Change change) {
    BufferingProducer producer = producers.get(change.topic());
    producer.sendMessage(
        Math.floorMod(change.partitionHash(), producer.getPartitionCount()), change.message());
  }

  private void scaleCluster() {
    cluster.scale(choices.chooseInt(3, cluster.getConfig().workerCount()));
  }

  /** Renames an alias and adds a column to each input, which must keep all state. */
  private void deployEdit() {
    String script =
        oracleCase
            .script()
            .replaceAll("\\bt\\.", "renamed.")
            .replaceAll("(?i) AS t\\b", " AS renamed")
            .replace(" (f0 ", " (added" + choices.chooseInt(0, 9) + " STRING, f0 ");
    plan = new ScriptCompiler().compileScript("edited.sql", script, plan, 2).plan();
    byte[] edited = plan;
    cluster.deployPipeline(_ -> createPipeline(edited));
  }

  private void awaitResults(BatchResults batch) throws SQLException {
    cluster.waitUntil(
        "all changes are acknowledged",
        () -> producers.values().stream().allMatch(BufferingProducer::isFullyAcknowledged));
    List<BatchResults.Result> expected = runQueries(batch);
    for (int second = 0;
        second < 120 && catchThrowable(() -> assertResults(expected)) != null;
        second++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertResults(expected);
  }

  private List<BatchResults.Result> runQueries(BatchResults batch) throws SQLException {
    var results = new ArrayList<BatchResults.Result>();
    for (OracleCase.Output output : oracleCase.outputs()) {
      results.add(batch.runQuery(output.query()));
    }
    return results;
  }

  private void assertResults(List<BatchResults.Result> expected) {
    for (int index = 0; index < folded.size(); index++) {
      folded.get(index).assertEqualTo(expected.get(index));
    }
  }

  private Consumer<Message> createObserver(String topic, int partition) {
    for (int index = 0; index < folded.size(); index++) {
      FoldedOutput output = folded.get(index);
      if (topic.equals(oracleCase.outputs().get(index).topic())) {
        return message -> output.addRecord(partition, message);
      }
      if (topic.equals(oracleCase.outputs().get(index).getErrorTopic())) {
        return message -> output.addError(partition, message);
      }
    }
    return message -> {
      throw new AssertionError("unexpected record in " + topic + ": " + message);
    };
  }

  private static Pipeline createPipeline(byte[] plan) {
    var pipeline = new Pipeline();
    SqlPipeline.addStages(pipeline, Plan.decode(plan));
    return pipeline;
  }
}
