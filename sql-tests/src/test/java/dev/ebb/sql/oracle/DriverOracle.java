package dev.ebb.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.sql.SqlPipeline;
import dev.ebb.sql.plan.Plan;
import dev.ebb.testkit.TestDriver;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs a case in the test driver, and compares its outputs with PostgreSQL's after each step. */
final class DriverOracle {
  private DriverOracle() {}

  /** Returns the number of rows that it has compared. */
  static int checkCase(OracleCase oracleCase, Connection connection) throws SQLException {
    Plan plan = Plan.decode(oracleCase.compilePlan());
    List<FoldedOutput> folded = oracleCase.outputs().stream().map(FoldedOutput::new).toList();
    int rowCount = 0;
    // A failed test would also fail to close, with a less useful error.
    TestDriver driver =
        TestDriver.configureStages(pipeline -> SqlPipeline.addStages(pipeline, plan))
            .setShardCount(oracleCase.shardCount())
            .setInterleavingSeed(oracleCase.seed())
            .start();
    try (var batch = new BatchResults(connection, oracleCase)) {
      for (List<SourceTable.Change> step : oracleCase.steps()) {
        driver.sendConcurrently(
            () -> step.forEach(change -> sendChange(driver, change, oracleCase.shardCount())));
        assertThat(driver.takeDeadLetters()).isEmpty();
        batch.applyChanges(step);
        for (int index = 0; index < folded.size(); index++) {
          OracleCase.Output output = oracleCase.outputs().get(index);
          foldRecords(driver, output.topic(), folded.get(index)::addRecord);
          foldRecords(driver, output.getErrorTopic(), folded.get(index)::addError);
          rowCount += folded.get(index).assertEqualTo(batch.runQuery(output.query()));
        }
      }
    }
    driver.close();
    return rowCount;
  }

  private static void sendChange(TestDriver driver, SourceTable.Change change, int shardCount) {
    driver.sendMessage(
        change.topic(), Math.floorMod(change.partitionHash(), shardCount), change.message());
  }

  private static void foldRecords(
      TestDriver driver, String topic, BiConsumer<Integer, Message> folder) {
    driver
        .takeMessagesByPartition(topic)
        .forEach(
            (partition, messages) ->
                messages.forEach(message -> folder.accept(partition, message)));
  }
}
