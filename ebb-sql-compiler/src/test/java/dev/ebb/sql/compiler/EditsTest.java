package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.compileScript;
import static dev.ebb.sql.compiler.Scripts.declareDebezium;
import static dev.ebb.sql.compiler.Scripts.declareJson;
import static dev.ebb.sql.compiler.Scripts.declareUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.ebb.deploy.SqlCompiler;
import dev.ebb.runtime.schema.Change;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.Plan;
import dev.ebb.sql.plan.StoredZone;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EditsTest {
  private static final String SCRIPT =
      "SET 'table.local-time-zone' = 'UTC';"
          + declareJson("events", "k INT, v INT, w INT, r ROW<x INT, y INT>")
          + declareUpsert("users", "id INT, age INT, born TIMESTAMP_LTZ(3)", "id")
          + declareUpsert("totals", "k INT, total BIGINT, top INT", "k")
          + declareDebezium("pairs", "v INT, age BIGINT")
          + declareJson("copies", "v INT, other INT")
          + declareJson("visits", "v INT, w INT")
          + declareDebezium("wide", "total INT")
          + """
          INSERT INTO visits SELECT v, w FROM events GROUP BY v, w;
          INSERT INTO wide SELECT x FROM (SELECT SUM(k) AS x, SUM(w) AS y FROM events);
          INSERT INTO totals SELECT k, SUM(v) AS s, MAX(v) FROM events WHERE v > 0 GROUP BY k HAVING COUNT(*) > 1;
          INSERT INTO pairs SELECT e.v, u.age + EXTRACT(DAY FROM born) FROM events AS e JOIN users AS u ON e.k = u.id WHERE u.age > 17;
          INSERT INTO copies SELECT a.v + 1, b.w + b.x FROM events AS a JOIN (SELECT k, w, r.x, r.y FROM events) AS b ON a.k = b.k;
          """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          AS s,                   | AS renamed /* Comment. */,
          INSERT INTO             | insert  into
          (k INT, v INT, w INT,   | (added STRING, w INT, v INT, k INT,
          (id INT, age INT,       | (added STRING, age INT, id INT,
          WHERE v > 0             | ~~
          WHERE v > 0             | WHERE w <> 3 AND v < 9
          SUM(v)                  | SUM(v * w)
          FROM events WHERE       | FROM (SELECT k + 1 AS k, v FROM events) WHERE
          WHERE u.age > 17        | WHERE u.age > 17 AND e.w = 1
          a.v + 1                 | a.v * 2
          SELECT k, w, r.x        | SELECT k, w * 2 AS w, r.x
          """)
  void keepsTheStateOfEveryStatement(String original, String replacement) {
    SqlCompiler.Result edited = compileEdit(SCRIPT.replace(original, replacement));

    assertThat(listPrefixes(edited)).isEqualTo(listPrefixes(compileScript(SCRIPT)));
    assertThat(edited.changes())
        .allMatch(change -> change.severity() == Change.Severity.COMPATIBLE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          MAX(v)                | MIN(v)                      | totals
          SUM(v)                | SUM(DISTINCT v)             | totals
          SUM(v)                | SUM(CAST(v AS BIGINT))      | totals
          COUNT(*) > 1          | COUNT(*) > 2                | totals
          total BIGINT          | sum_of_v BIGINT             | totals
          u.age > 17            | u.age > 20                  | pairs
          u.age + EXTRACT       | u.age - EXTRACT             | pairs
          JOIN users            | LEFT JOIN users             | pairs
          SELECT e.v            | SELECT e.w                  | pairs
          'topic' = 'users'     | 'topic' = 'people'          | pairs
          'UTC'                 | 'Asia/Tokyo'                | pairs
          a.v + 1               | a.w + 1                     | copies
          b.w + b.x             | b.w + b.y                   | copies
          GROUP BY v, w         | GROUP BY w, v               | visits
          SELECT x FROM         | SELECT y FROM               | wide
          ON a.k = b.k          | ON a.v = b.k                | copies
          """)
  void refusesAnEditThatTheStateDoesNotFit(String original, String replacement, String topic) {
    assertThatThrownBy(() -> compileEdit(SCRIPT.replace(original, replacement)))
        .isInstanceOf(SqlCompiler.RefusedScriptException.class)
        .hasMessageMatching(
            "job.sql:\\d+:13: .*for topic '" + topic + "' .*write to a new topic.*");
  }

  @Test
  void countsAnotherOutputTopicAsALossAndANewStatement() {
    SqlCompiler.Result edited =
        compileEdit(SCRIPT.replace("'topic' = 'totals'", "'topic' = 'sums'"));

    assertThat(edited.changes())
        .extracting(Change::severity, change -> change.description().replaceAll(".*'(.*)'.*", "$1"))
        .containsExactly(
            tuple(Change.Severity.COMPATIBLE, "sums"), tuple(Change.Severity.LOSSY, "totals"));
  }

  @Test
  void givesAStatementThatReturnsNewStages() {
    byte[] without = compileEdit(SCRIPT.replaceFirst("INSERT INTO copies.*", "")).plan();

    SqlCompiler.Result returned = new ScriptCompiler().compileScript("job.sql", SCRIPT, without, 3);

    assertThat(listPrefixes(returned).getFirst())
        .startsWith("copies.")
        .isNotIn(listPrefixes(compileScript(SCRIPT)));
  }

  @Test
  void reusesTheStoredPlanOfUnchangedText() {
    byte[] stored = editPlan("\"text\":\"17\"", "\"text\":\"18\"");

    assertThat(
            new ScriptCompiler().compileScript("job.sql", "-- New.\n" + SCRIPT, stored, 2).plan())
        .isEqualTo(stored);
  }

  @Test
  void keepsTheStoredRulesOfAZone() {
    String earlierRules = StoredZone.of(ZoneId.of("+01:00")).serializedRules();
    byte[] stored = editPlan(StoredZone.of(ZoneId.of("UTC")).serializedRules(), earlierRules);

    byte[] edited =
        new ScriptCompiler()
            .compileScript("job.sql", SCRIPT.replace("SELECT", "select"), stored, 2)
            .plan();

    assertThat(Plan.decode(edited).inserts())
        .allMatch(insert -> insert.zone().serializedRules().equals(earlierRules));
  }

  private static byte[] editPlan(String original, String replacement) {
    String json = new String(compileScript(SCRIPT).plan(), StandardCharsets.UTF_8);
    assertThat(json).contains(original);
    return json.replace(original, replacement).getBytes(StandardCharsets.UTF_8);
  }

  private static SqlCompiler.Result compileEdit(String script) {
    assertThat(script).isNotEqualTo(SCRIPT);
    return new ScriptCompiler().compileScript("job.sql", script, compileScript(SCRIPT).plan(), 2);
  }

  private static List<String> listPrefixes(SqlCompiler.Result result) {
    return Plan.decode(result.plan()).inserts().stream().map(Insert::stagePrefix).toList();
  }
}
