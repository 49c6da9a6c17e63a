package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.compileScript;
import static dev.ebb.sql.compiler.Scripts.declareDebezium;
import static dev.ebb.sql.compiler.Scripts.declareJson;
import static dev.ebb.sql.compiler.Scripts.declareUpsert;
import static dev.ebb.sql.compiler.Scripts.sendValues;
import static dev.ebb.sql.compiler.Scripts.startScript;
import static dev.ebb.sql.compiler.Scripts.takeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.deploy.SqlCompiler;
import dev.ebb.testkit.TestDriver;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalsTest {
  private static final String TABLES =
      declareJson("t", "k INT, s STRING, ts TIMESTAMP(3), a ARRAY<INT>, p AS PROCTIME()")
          + declareUpsert("u", "k INT", "k")
          + declareDebezium("o", "v BIGINT")
          + declareJson("j", "v BIGINT");

  /** The mark ^ stands before the position that the message must name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT ^nope FROM t                                         | Column 'nope' not found
          SELECT '😀' = s AND ^K = 1 FROM t                           | did you mean 'k'
          SELECT k FROM ^nope                                         | Object 'nope' not found
          SELECT ^k FROM t GROUP BY s                                 | not being grouped
          SELECT k FROM t WHERE k ^> ;                                | syntax error
          SELECT k FROM t WHERE (k = 1^                               | incomplete
          SELECT k AS ^value FROM t                                   | needs `backticks`
          SELECT ^"k" FROM t                                          | double quotes
          SELECT ^'k FROM t                                           | no closing '
          SELECT 1 + ^CHAR_LENGTH(k) FROM t                           | does not take the arguments (INT)
          SELECT k FROM t WHERE ^k = '1'                              | INT and STRING have no common type
          SELECT k FROM t WHERE ^ts > 'today'                         | 'today' is not a valid TIMESTAMP(3)
          SELECT k FROM t WHERE ts > ^DATE '2023-02-29'               | is not a valid DATE
          SELECT ^CAST(ts AS BIGINT) FROM t                           | cannot cast TIMESTAMP(3) to BIGINT
          SELECT CAST(k AS ^FLOAT) FROM t                             | use DOUBLE
          SELECT k FROM t WHERE ^REGEXP_EXTRACT(s, '(') = s           | not a valid regular expression
          SELECT ^HOUR(ts) FROM t                                     | use EXTRACT(HOUR FROM time)
          SELECT ^my_udf(k) FROM t                                    | MY_UDF is not supported
          SELECT ^STDDEV_POP(k) FROM t                                | STDDEV_POP is not supported
          SELECT k FROM t WHERE ts < ^CURRENT_TIMESTAMP               | clock
          SELECT k FROM t WHERE ^RAND() < 1                           | randomness
          SELECT ^EXTRACT(DAY FROM p) FROM t                          | PROCTIME() has no value
          SELECT k FROM t WHERE k IN (^SELECT k FROM u)               | subqueries in expressions
          SELECT k FROM t WHERE ^EXISTS (SELECT k FROM u)             | subqueries in expressions
          SELECT ^(SELECT MAX(k) FROM u) FROM t                       | subqueries in expressions
          SELECT ^SUM(k) OVER (ORDER BY ts) FROM t                    | only for ROW_NUMBER
          SELECT ^RANK() OVER (ORDER BY ts) FROM t                    | only for ROW_NUMBER
          SELECT n FROM (^SELECT ROW_NUMBER() OVER (ORDER BY ts) AS n FROM t) WHERE n > 1 | needs a limit
          ^SELECT k FROM u QUALIFY ROW_NUMBER() OVER (ORDER BY PROCTIME()) = 1 | no order of arrival
          SELECT t.k FROM t ^JOIN u ON t.k < u.k                      | needs an equality
          SELECT t.k FROM t^, u                                       | needs an equality
          SELECT t.k FROM t LEFT ^JOIN UNNEST(a) AS e (x) ON x > 1    | only ON TRUE
          SELECT x FROM t^, LATERAL (SELECT u.k AS x FROM u WHERE u.k = t.k) | only UNNEST
          SELECT k FROM t ^ORDER BY k                                 | use ROW_NUMBER
          SELECT k FROM t LIMIT ^3                                    | use ROW_NUMBER
          SELECT k FROM t GROUP BY ^ROLLUP (k)                        | ROLLUP is not supported
          ^SELECT k FROM t EXCEPT SELECT k FROM u                     | use a join
          SELECT ^/*+ STATE_TTL('t' = '1d') */ k FROM t               | state TTLs
          ^SELECT k FROM t QUALIFY ROW_NUMBER() OVER (ORDER BY t.*) = 1 | cannot be planned
          ^VALUES (1)                                                 | rows come from topics
          ^SELECT 1                                                   | rows come from topics
          SELECT k FROM ^TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY)) | windows are not supported yet
          SELECT COUNT(*) FROM t GROUP BY ^HOP(ts, INTERVAL '1' DAY, INTERVAL '2' DAY) | windows are not supported yet
          SELECT t.k FROM t JOIN ^u FOR SYSTEM_TIME AS OF t.ts ON t.k = u.k | temporal joins are not supported yet
          """)
  void refusesAQuery(String query, String cause) {
    assertRefusal(TABLES + "INSERT INTO o\n\t" + query, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          INSERT INTO ^j SELECT COUNT(*) FROM t                       | 'json' can only insert
          INSERT INTO ^j SELECT k FROM u                              | 'json' can only insert
          INSERT INTO ^j SELECT s FROM t                              | 'v' is BIGINT, but the query gives STRING
          INSERT INTO ^j SELECT k, k FROM t                           | takes 1 columns, but the query has 2
          INSERT INTO ^j SELECT p FROM t                              | PROCTIME() has no value
          INSERT INTO ^u SELECT 1 FROM o                              | needs a PRIMARY KEY
          INSERT INTO ^j SELECT v FROM j                              | both read and written
          INSERT INTO j SELECT k FROM t; INSERT INTO ^j SELECT k FROM t | UNION ALL
          INSERT INTO ^nope SELECT k FROM t                           | no CREATE TABLE 'nope'
          INSERT INTO j (^w) SELECT k FROM t                          | 'w' is unknown
          INSERT ^OVERWRITE j SELECT k FROM t                         | expected INTO
          ^SELECT k FROM t                                            | needs an output
          ^DROP TABLE t                                               | expected CREATE TABLE
          CREATE ^FUNCTION f AS 'F'                                   | user-defined functions
          CREATE VIEW ^t AS SELECT k FROM u                           | defined twice
          CREATE VIEW ^v AS SELECT k, k FROM u                        | distinct names
          SET ^'table.exec.state.ttl' = '1d'                          | state TTLs
          SET 'table.local-time-zone' = ^'Mars'                       | not a time zone
          CREATE TABLE x (a INT, ^a INT)                              | declared twice
          CREATE TABLE x (a DECIMAL(^39, 2))                          | from 1 to 38
          CREATE TABLE x (a ^MAP<INT, INT>)                           | use a ROW
          CREATE TABLE x (a INT ^METADATA)                            | METADATA
          CREATE TABLE x (a INT, PRIMARY KEY (a)^)                    | expected NOT ENFORCED
          CREATE TABLE x (a INT) WITH ('connector' = ^'jdbc', 'url' = '') | ebb connect
          CREATE TABLE x (a INT) WITH (^'properties.bootstrap.servers' = '') | ebb connect
          CREATE TABLE x (a INT) WITH (^'scan.startup.mode' = '')     | is not supported
          CREATE TABLE x (a INT) WITH ('scan.watermark.idle-timeout' = ^'soon') | not a duration
          CREATE TABLE x (a INT) WITH ('connector' = 'kafka', 'format' = ^'csv') | must be 'json' or
          CREATE TABLE x (a INT) ^WITH ('connector' = 'kafka', 'format' = 'json') | needs the option 'topic'
          CREATE TABLE x (a INT) WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = ^'../a') | must match
          CREATE TABLE x (^a INT PRIMARY KEY NOT ENFORCED) WITH (OPTIONS) | has no primary key
          CREATE TABLE x (a INT, b AS a + ^c) WITH (OPTIONS)          | Column 'c' not found
          CREATE TABLE x (a INT, WATERMARK FOR ^a AS a) WITH (OPTIONS) | needs a timestamp
          CREATE TABLE x (a TIMESTAMP, WATERMARK FOR a AS ^MAX(a)) WITH (OPTIONS) | only their own row
          """)
  void refusesAStatement(String statement, String cause) {
    assertRefusal(
        TABLES
            + statement.replace(
                "OPTIONS", "'connector' = 'kafka', 'format' = 'json', 'topic' = 'x'"),
        cause);
  }

  @Test
  void refusesAScriptWithoutAnInsert() {
    assertRefusal("^-- Nothing.\n" + TABLES, "no INSERT");
  }

  static Stream<String> listExpressionsBeyondLimits() {
    return Stream.of(
        "(".repeat(65) + "k" + ")".repeat(65),
        "k" + " + 1".repeat(200),
        "k" + " + 1".repeat(20_000),
        "k IN (1" + ", 1".repeat(25_000) + ")",
        "- ".repeat(40_000) + "k",
        "CASE WHEN TRUE THEN ".repeat(9000) + "1" + " END".repeat(9000),
        "CASE ".repeat(40) + "k" + " WHEN 1 THEN 1 WHEN 2 THEN 2 END".repeat(40),
        "(".repeat(60) + "TRUE" + " BETWEEN TRUE AND TRUE)".repeat(60),
        "CAST(NULL AS INT" + " ARRAY".repeat(100) + ")");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listExpressionsBeyondLimits")
  void refusesAnExpressionBeyondALimit(String expression) {
    assertBeyondLimit(TABLES + "INSERT INTO o SELECT " + expression + " FROM t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE VIEW v%d AS %s;", "WITH v%d AS (%s)"})
  void refusesQueriesThatGrowExponentially(String format) {
    String definitions =
        IntStream.rangeClosed(1, 40)
            .mapToObj(
                level ->
                    format.formatted(
                        level,
                        "SELECT k FROM v%d UNION ALL SELECT k FROM v%d"
                            .formatted(level - 1, level - 1)))
            .collect(Collectors.joining())
            .replace(")WITH", "),");
    String insert = "INSERT INTO o ";
    assertBeyondLimit(
        TABLES
            + "CREATE VIEW v0 AS SELECT k FROM t;"
            + (format.startsWith("WITH") ? insert + definitions : definitions + insert)
            + " SELECT k FROM v40");
  }

  static Stream<String> listExpressionsAtLimits() {
    return Stream.of(
        "(".repeat(64) + "k" + ")".repeat(64),
        "ABS(".repeat(64) + "k" + ")".repeat(64),
        "k" + " + 0".repeat(199),
        "CASE WHEN k IN (0"
            + IntStream.range(1, 20_000).mapToObj(each -> ", " + each).collect(Collectors.joining())
            + ") THEN k END",
        "CASE WHEN k = 1" + " OR k = 2".repeat(5000) + " THEN k END");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listExpressionsAtLimits")
  void runsAnExpressionAtALimit(String expression) {
    try (TestDriver driver =
        startScript(TABLES + "INSERT INTO j SELECT " + expression + " FROM t")) {
      sendValues(driver, "t", "{'k':1}");

      assertThat(takeRecords(driver, "j")).containsExactly("{'v':1}");
    }
  }

  private static void assertBeyondLimit(String script) {
    assertThatThrownBy(() -> compileScript(script))
        .isInstanceOf(SqlCompiler.RefusedScriptException.class)
        .hasMessageMatching("job.sql:5:\\d+: .*than the limit of.*");
  }

  private static void assertRefusal(String markedScript, String cause) {
    List<String> linesBefore =
        List.of(markedScript.substring(0, markedScript.indexOf('^')).split("\n", -1));
    long column = linesBefore.getLast().codePoints().count() + 1;
    assertThatThrownBy(() -> compileScript(markedScript.replace("^", "")))
        .isInstanceOf(SqlCompiler.RefusedScriptException.class)
        .hasMessageContaining(cause)
        .hasMessageStartingWith("job.sql:" + linesBefore.size() + ":" + column + ": ");
  }
}
