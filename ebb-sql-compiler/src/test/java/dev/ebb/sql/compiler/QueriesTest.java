package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.compileScript;
import static dev.ebb.sql.compiler.Scripts.declareDebezium;
import static dev.ebb.sql.compiler.Scripts.declareJson;
import static dev.ebb.sql.compiler.Scripts.declareUpsert;
import static dev.ebb.sql.compiler.Scripts.sendDeletion;
import static dev.ebb.sql.compiler.Scripts.sendValues;
import static dev.ebb.sql.compiler.Scripts.startScript;
import static dev.ebb.sql.compiler.Scripts.takeRecords;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.testkit.TestDriver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The syntax and the sequences of records that the oracle does not generate. */
class QueriesTest {
  private static final String TABLES =
      declareJson("l", "k INT, a INT, tags ARRAY<STRING>") + declareJson("r", "k BIGINT, b INT");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT k, b FROM l JOIN r USING (k)                                         | 1 5, 1 5
          SELECT k, b FROM (SELECT * FROM l NATURAL FULL JOIN r) WHERE k > 1          | 2 null, 3 0
          SELECT l.k, b FROM l JOIN r ON l.k + 1 = r.k                                | 2 0
          SELECT l.k, b FROM l LEFT JOIN r ON l.k = r.k - 1 AND b <> 0 AND a / b > 0 WHERE l.k = 2 | 2 null
          SELECT l.k, s.b FROM l, r, r AS s WHERE l.k = r.k AND r.b = s.b AND a = 10  | 1 5
          SELECT k, a FROM l QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY a DESC) = 1 | 1 20, 2 30
          SELECT * FROM (SELECT k, ROW_NUMBER() OVER w AS n FROM l WINDOW w AS (ORDER BY a DESC)) WHERE n < 2 | 2 1
          select count(distinct k, a), Count(*) filter (where a > 10) from l          | 3 2
          SELECT k, SUM(a) FROM l GROUP BY (k, tags) HAVING MAX(a) > 10 AND k = 2     | 2 30
          SELECT COUNT(*), 1 FROM l GROUP BY ()                                       | 3 1
          SELECT SUM(60 / b) FILTER (WHERE b <> 0), COUNT(*) FROM r                   | 12 2
          SELECT k, CHAR_LENGTH(tag) FROM l, LATERAL (SELECT tag FROM UNNEST(tags) AS u (tag) WHERE tag <> 'x') | 1 2
          WITH c (uuid, measure) AS (SELECT k, b FROM r) SELECT uuid, measure FROM c WHERE measure = 5 | 1 5
          SELECT k, NULL FROM r WHERE b = 0 UNION SELECT k, a FROM l WHERE FALSE      | 3 null
          (TABLE r)                                                                   | 1 5, 3 0
          (y) SELECT a FROM l WHERE k = 2                                             | null 30
          """)
  void foldsToTheBatchResult(String query, String expected) {
    try (TestDriver driver =
        startScript(
            TABLES + declareDebezium("o", "x BIGINT, y BIGINT") + "INSERT INTO o " + query)) {
      if (query.matches(".*\\bl\\b.*")) {
        sendValues(
            driver, "l", "{'k':1,'a':10,'tags':['x','yz']}", "{'k':1,'a':20}", "{'k':2,'a':30}");
      }
      if (query.matches(".*\\br\\b.*")) {
        sendValues(driver, "r", "{'k':1,'b':5}", "{'k':3,'b':0}");
      }

      var rows = new ArrayList<String>();
      for (String record : takeRecords(driver, "o")) {
        String row = record.replaceAll(".*'x':(\\w+),'y':(\\w+).*", "$1 $2");
        assertThat(record.endsWith("'c'}") ? rows.add(row) : rows.remove(row)).isTrue();
      }
      assertThat(rows).containsExactlyInAnyOrder(expected.split(", "));
      assertThat(takeRecords(driver, "o-errors")).isEmpty();
    }
  }

  @Test
  void writesOneRecordForEachUpdateOfAGroup() {
    try (TestDriver driver =
        startScript(
            declareUpsert("t", "id INT, k STRING, v INT", "id")
                + declareUpsert("o", "k STRING, total BIGINT", "k")
                + "INSERT INTO o SELECT k, SUM(v) FROM t GROUP BY k")) {
      sendValues(
          driver,
          "t",
          "{'id':1,'k':'a','v':1}",
          "{'id':1,'k':'a','v':2}",
          "{'id':1,'k':'b','v':2}");

      assertThat(takeRecords(driver, "o"))
          .containsExactly(
              "{'k':'a'} {'k':'a','total':1}",
              "{'k':'a'} {'k':'a','total':2}",
              "{'k':'a'} null",
              "{'k':'b'} {'k':'b','total':2}");
    }
  }

  @Test
  void reportsAPairWhoseConditionFailsAndKeepsItsRowUnmatched() {
    try (TestDriver driver =
        startScript(
            TABLES
                + declareUpsert("o", "a INT, b INT", "a")
                + "INSERT INTO o SELECT a, b FROM l LEFT JOIN r ON l.k = r.k AND a / b > 0")) {
      sendValues(driver, "l", "{'k':1,'a':6}");
      sendValues(driver, "r", "{'k':1,'b':0}", "{'k':1,'b':2}");

      assertThat(takeRecords(driver, "o"))
          .containsExactly("{'a':6} {'a':6,'b':null}", "{'a':6} {'a':6,'b':2}");
      assertThat(takeRecords(driver, "o-errors"))
          .containsExactly(
              "{'error':'division by zero','row':{'a':6,'k':1,'b':0,'k$3':1},'weight':1}");
    }
  }

  @Test
  void ordersStringsBeyondTheSizeOfAStoredKeyAndThenFreesAllState() {
    String prefix = "x".repeat(100_000);
    try (TestDriver driver =
        startScript(
            declareUpsert("t", "id INT, s STRING", "id")
                + declareUpsert("o", "n BIGINT, last STRING", "n")
                + """
                INSERT INTO o SELECT COUNT(DISTINCT a.s) * 0, SUBSTRING(MAX(a.s), -1) FROM
                (SELECT * FROM t QUALIFY ROW_NUMBER() OVER (ORDER BY s DESC) <= 2) AS a JOIN t ON a.s = t.s
                """)) {
      for (int id : List.of(2, 4, 1, 3)) {
        sendValues(driver, "t", "{'id':%d,'s':'%s%d'}".formatted(id, prefix, id));
      }
      for (int id : List.of(4, 3, 2)) {
        sendDeletion(driver, "t", "{'id':" + id + "}");
        assertThat(takeRecords(driver, "o")).last().asString().endsWith("'" + (id - 1) + "'}");
      }
      sendDeletion(driver, "t", "{'id':1}");

      assertThat(takeRecords(driver, "o")).last().isEqualTo("{'n':0} null");
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  @Test
  void keepsNamesAndLiteralsAsData() {
    String script =
        """
        CREATE TABLE `a;``b` (`x"; --` STRING COMMENT 'it''s') WITH ('connector' = 'kafka', 'topic' = 't', 'format' = 'json');
        CREATE TEMPORARY TABLE IF NOT EXISTS o (`\u001b"` STRING) WITH ('connector' = 'kafka', 'topic' = 'o', 'format' = 'json');
        EXECUTE STATEMENT SET BEGIN /* ; */ INSERT INTO o SELECT `x"; --` || '; --''\u001b
        ' FROM `a;``b`; END;
        """;
    try (TestDriver driver = startScript(script)) {
      driver.sendText("t", "{\"x\\\"; --\":\"v\"}");

      assertThat(driver.takeTexts("o")).containsExactly("{\"\\u001B\\\"\":\"v; --'\\u001B\\n\"}");
    }
    assertThat(new ScriptCompiler().explainPlan(compileScript(script).plan()))
        .contains("Select CONCAT(`x\"; --`, '; --''\\u001b\\u000a')");
  }
}
