package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.compileScript;
import static dev.ebb.sql.compiler.Scripts.sendValues;
import static dev.ebb.sql.compiler.Scripts.startPlan;
import static dev.ebb.sql.compiler.Scripts.takeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.sql.plan.Plan;
import dev.ebb.testkit.TestDriver;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Deployments store plans, so the recorded one of each version must run, and accept edits. */
class StoredPlanTest {
  static Stream<byte[]> listPlans() throws IOException {
    return Stream.of(compileScript(readScript()).plan(), readRecordedPlan());
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listPlans")
  void givesTheSameResults(byte[] plan) {
    try (TestDriver driver = startPlan(plan)) {
      sendValues(driver, "sellers", "{'op':'c','after':{'id':1,'tags':['OR']}}");
      sendValues(
          driver,
          "events",
          "{'event_type':0,'person':{'id':1,'name':'Ann','state':'OR'}}",
          "{'event_type':1,'auction':{'id':123,'seller':1,'category':10,'dateTime':'2024-05-01"
              + " 10:00:00','expires':'2024-05-01 11:00:00'}}",
          "{'event_type':2,'bid':{'auction':123,'bidder':5,'price':100,'url':'a/b&channel_id=7','dateTime':'2024-05-01"
              + " 10:30:00'}}",
          "{'event_type':2,'bid':{'auction':123,'bidder':6,'price':200,'dateTime':'2024-05-01"
              + " 12:00:00'}}");

      assertThat(
              Stream.of("q1", "q3", "q4", "q9", "q15", "q19", "q21", "tags")
                  .map(topic -> takeRecords(driver, topic).getLast()))
          .containsExactly(
              "{'auction':123,'price':181.600}",
              "{'name':'Ann','id':123}",
              "{'id':10} {'id':10,'final':100}",
              "{'id':123} {'id':123,'bidder':5}",
              "{'day':'2024-05-01'} {'day':'2024-05-01','low_bids':1,'bidders':2}",
              "{'auction':123,'n':2} {'auction':123,'price':100,'n':2}",
              "{'channel_id':'7','part':'b&channel_id=7'}",
              "{'before':null,'after':{'tag':'OR'},'op':'c'}");
    }
  }

  /** If this fails, a change of the compiler makes users' next edits of their scripts fail. */
  @Test
  void plansAnEditedScriptSoThatTheRecordedStateFits() throws IOException {
    String edited = readScript().replace("event_type INT,", "event_type INT, added INT,");

    assertThat(
            new ScriptCompiler().compileScript("job.sql", edited, readRecordedPlan(), 2).changes())
        .allMatch(change -> change.description().contains("keeps its state"));
  }

  @Test
  void refusesAPlanOfALaterVersion() {
    assertThatThrownBy(() -> Plan.decode("{\"version\":99}".getBytes(StandardCharsets.UTF_8)))
        .hasMessageContaining("has version 99");
  }

  private static String readScript() throws IOException {
    try (InputStream input = StoredPlanTest.class.getResourceAsStream("nexmark.sql")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static byte[] readRecordedPlan() throws IOException {
    try (var input =
        new GZIPInputStream(StoredPlanTest.class.getResourceAsStream("nexmark-plan-1.json.gz"))) {
      return input.readAllBytes();
    }
  }
}
