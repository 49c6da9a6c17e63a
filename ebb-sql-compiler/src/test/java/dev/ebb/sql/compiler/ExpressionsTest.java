package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.compileScript;
import static dev.ebb.sql.compiler.Scripts.declareDebezium;
import static dev.ebb.sql.compiler.Scripts.declareJson;
import static dev.ebb.sql.compiler.Scripts.sendValues;
import static dev.ebb.sql.compiler.Scripts.startScript;
import static dev.ebb.sql.compiler.Scripts.takeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.testkit.TestDriver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What PostgreSQL cannot confirm. Flink 2.2.1 gives these types and values, except where noted. */
class ExpressionsTest {
  private static final String SOURCE =
      "SET 'table.local-time-zone' = 'Europe/Berlin';"
          + declareJson(
              "t",
              "y TINYINT, i INT, b BIGINT, d DECIMAL(10, 2), e DECIMAL(38, 10), w DECIMAL(38, 1),"
                  + " f DOUBLE, s STRING, n STRING, dt DATE, ts TIMESTAMP(3), tz TIMESTAMP_LTZ(3),"
                  + " a ARRAY<INT>, r ROW<x INT, inner_row ROW<z STRING>>");
  private static final String ROW =
      "{'y':7,'i':7,'b':25,'d':12.55,'e':1.2345,'w':5.5,'f':2.5,'s':'hello','dt':'2024-01-31',"
          + "'ts':'2024-03-31 01:30:15.5','tz':'2024-03-30 23:30:00.12Z','a':[1,null],"
          + "'r':{'x':1,'inner_row':{'z':'deep'}}}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          y + y                | TINYINT
          y + 1                | INT
          -2147483648          | INT
          2147483648           | BIGINT
          0.05                 | DECIMAL(3, 2)
          d + i                | DECIMAL(13, 2)
          0.908 * b            | DECIMAL(24, 3)
          d / d                | DECIMAL(23, 13)
          i / d                | DECIMAL(23, 11)
          e * e                | DECIMAL(38, 6)
          e + 1                | DECIMAL(38, 9)
          d + f                | DOUBLE
          MOD(b, y)            | TINYINT
          MOD(d, e)            | DECIMAL(18, 10)
          ROUND(d)             | DECIMAL(9, 0)
          ROUND(e, 2)          | DECIMAL(31, 2)
          ROUND(d, i)          | DECIMAL(10, 2)
          FLOOR(d)             | DECIMAL(10, 0)
          COALESCE(d, 0)       | DECIMAL(12, 2)
          COALESCE(e, w)       | DECIMAL(38, 1)
          NULLIF(i, b)         | INT
          SUM(y)               | TINYINT
          SUM(d)               | DECIMAL(38, 2)
          AVG(d)               | DECIMAL(38, 6)
          AVG(i)               | INT
          EXTRACT(DAY FROM dt) | BIGINT
          """)
  void hasFlinksType(String expression, String expectedType) {
    // No value can be assigned to this column, so the refusal names the type.
    assertThatThrownBy(
            () ->
                compileScript(
                    SOURCE
                        + declareDebezium("o", "v ARRAY<DATE>")
                        + "INSERT INTO o SELECT "
                        + expression
                        + " FROM t"))
        .hasMessageContaining("the query gives " + expectedType + ";");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          f * 1e10                                     | 2.5E10
          ROUND(f * 0.402, 2)                          | 1.01
          CAST(-f AS INT)                              | -2
          CAST('1.9' AS INT)                           | 1
          TRY_CAST('1e2' AS INT)                       | NULL
          i > 6                                        | TRUE
          a                                            | [1, NULL]
          r                                            | (1, (deep))
          r.inner_row.z                                | deep
          t.r.x                                        | 1
          a = ARRAY[1, CAST(NULL AS INT)]              | TRUE
          (i, n) = (7, 'x')                            | NULL
          (i, s) IN ((1, 'x'), (7, 'hello'))           | TRUE
          i IN (7.5, 1)                                | FALSE
          i BETWEEN SYMMETRIC 9 AND 7                  | TRUE
          CASE i WHEN 1 THEN 'a' WHEN 6, 7 THEN 'bc' END | bc
          SUBSTRING(s, 0, 2)                           | he
          SUBSTRING(s, -2)                             | lo
          SUBSTRING(s, 2, -1)                          | NULL
          SPLIT_INDEX('a b', '', 1)                    | b
          REGEXP_EXTRACT(s, '(e)(l)')                  | el
          UPPER('ßi')                                  | SSI
          'a_b' LIKE 'a\\_b'                           | FALSE
          ts                                           | 2024-03-31 01:30:15.500
          tz                                           | 2024-03-31 00:30:00.120
          ts > '2024-01-01 00:00:00'                   | TRUE
          dt + INTERVAL '25' HOUR                      | 2024-02-01
          ts + INTERVAL '1 02:03' DAY TO MINUTE        | 2024-04-01 03:33:15.500
          ts - INTERVAL '2' HOURS                      | 2024-03-30 23:30:15.500
          tz + INTERVAL '1' MONTH                      | 2024-05-01 01:30:00.120
          FLOOR(dt TO WEEK)                            | 2024-01-28
          EXTRACT(DOW FROM ts)                         | 1
          EXTRACT(MILLISECOND FROM ts)                 | 500
          TIMESTAMPDIFF(MONTH, dt, DATE '2024-02-29')  | 1
          TO_TIMESTAMP_LTZ(f, 0)                       | 1970-01-01 01:00:02.500
          TO_TIMESTAMP_LTZ('01/02/2024 10', 'dd/MM/yyyy HH') | 2024-02-01 10:00:00.000
          TO_TIMESTAMP_LTZ('2024-07-01 09', 'yyyy-MM-dd HH', 'Asia/Tokyo') | 2024-07-01 02:00:00.000
          DATE_FORMAT('2024-01-01 10:00:00', 'HH')     | 10
          # Flink refuses these, or gives a wrong value.
          dt + INTERVAL '100' DAY                      | 2024-05-10
          dt + INTERVAL '1' WEEK                       | 2024-02-07
          dt + INTERVAL i DAY                          | 2024-02-07
          EXTRACT(EPOCH FROM tz)                       | 1711841400
          REPLACE(s, '', 'x')                          | hello
          i != 7                                       | FALSE
          """)
  void hasFlinksValue(String expression, String expected) {
    try (TestDriver driver = startQuery("COALESCE(CAST(" + expression + " AS STRING), 'NULL')")) {
      sendValues(driver, "t", ROW);

      assertThat(takeRecords(driver, "o")).containsExactly("{'v':'" + expected + "'}");
    }
  }

  @Test
  void reportsARowWhoseRegularExpressionBacktracksWithoutEnd() {
    try (TestDriver driver = startQuery("REGEXP_EXTRACT(s, '(.*?,){30}x')")) {
      sendValues(driver, "t", "{'s':'" + ",".repeat(60) + "'}");

      assertThat(takeRecords(driver, "o-errors")).singleElement().asString().contains("steps");
    }
  }

  @Test
  void reportsARowWhoseStringWouldFillTheHeap() {
    try (TestDriver driver = startQuery("REPLACE(REPLACE(s, 'a', s), 'a', s)")) {
      sendValues(driver, "t", "{'s':'" + "a".repeat(2000) + "'}");

      assertThat(takeRecords(driver, "o-errors"))
          .singleElement()
          .asString()
          .contains("longer than");
    }
  }

  private static TestDriver startQuery(String expression) {
    return startScript(
        SOURCE + declareJson("o", "v STRING") + "INSERT INTO o SELECT " + expression + " FROM t");
  }
}
