package dev.ebb.sql.compiler;

import static dev.ebb.sql.compiler.Scripts.declareDebezium;
import static dev.ebb.sql.compiler.Scripts.declareJson;
import static dev.ebb.sql.compiler.Scripts.declareUpsert;
import static dev.ebb.sql.compiler.Scripts.sendDeletion;
import static dev.ebb.sql.compiler.Scripts.sendValues;
import static dev.ebb.sql.compiler.Scripts.startScript;
import static dev.ebb.sql.compiler.Scripts.takeRecords;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.testkit.TestDriver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormatsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          BOOLEAN              | 'TRUE'                            | true
          TINYINT              | -128                              | -128
          BIGINT               | '9223372036854775807'             | 9223372036854775807
          INT                  | 1.0e2                             | 100
          DECIMAL(5, 2)        | -1.005                            | -1.01
          DECIMAL(38, 2)       | 1e-999999999                      | 0.00
          DECIMAL(38, 0)       | 12345678901234567890123456789     | 12345678901234567890123456789
          DOUBLE               | -0.0                              | 0.0
          DOUBLE               | 12345678901234567890              | 1.2345678901234567E19
          STRING               | '\\u00e9\\n\\ud83d\\ude00'        | 'é\\n😀'
          STRING               | 1.50                              | '1.50'
          STRING               | {'a': [1.50]}                     | '{\\'a\\':[1.50]}'
          DATE                 | '0001-01-01'                      | '0001-01-01'
          TIMESTAMP(3)         | '1969-12-31T23:59:59.50099'       | '1969-12-31 23:59:59.5'
          TIMESTAMP(9)         | '9999-12-31 23:59:59.999999999'   | '9999-12-31 23:59:59.999999999'
          TIMESTAMP_LTZ(3)     | '2024-05-01 10:00:00+02:00'       | '2024-05-01 08:00:00Z'
          ROW<a INT, b STRING> | {'A': 1, 'b': 'x', 'c': {'a': 2}} | {'a':null,'b':'x'}
          ARRAY<ARRAY<INT>>    | [[1, null], null, []]             | [[1,null],null,[]]
          """)
  void readsAndWritesAValue(String type, String input, String expected) {
    try (TestDriver driver = startCopy("v " + type)) {
      sendValues(driver, "source", "{'v': " + input + "}");

      assertThat(takeRecords(driver, "target")).containsExactly("{'v':" + expected + "}");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INT              | {'v': 2147483648}              | out of range for INT
          BIGINT           | {'v': 9223372036854775808}     | out of range for BIGINT
          INT              | {'v': 1.5}                     | '1.5' is not a valid INT
          INT              | {'v': true}                    | 'true' is not a valid INT
          INT NOT NULL     | {}                             | 'v' is NOT NULL
          DECIMAL(3, 2)    | {'v': 9.995}                   | out of range for DECIMAL(3, 2)
          DECIMAL(3, 2)    | {'v': 1e999999999}             | out of range for DECIMAL(3, 2)
          DOUBLE           | {'v': 1e999}                   | out of range for DOUBLE
          DOUBLE           | {'v': 'NaN'}                   | 'NaN' is not a valid DOUBLE
          BOOLEAN          | {'v': 1}                       | '1' is not a valid BOOLEAN
          STRING           | {'v': '\\ud83d'}               | surrogate
          DATE             | {'v': '2023-02-29'}            | is not a valid DATE
          TIMESTAMP(3)     | {'v': '2024-05-01 10:00:00Z'}  | such as '2024-05-01 10:00:00.5'
          TIMESTAMP_LTZ(3) | {'v': '2024-05-01 10:00:00'}   | such as '2024-05-01 10:00:00.5Z'
          ARRAY<INT>       | {'v': 1}                       | is not an array
          INT              | [1]                            | is not an object
          INT              | {'v': 1} {'v': 2}              | followed by more text
          INT              | {'v': 1                        | end-of-input
          """)
  void makesADeadLetterOfAMalformedRecord(String type, String input, String cause) {
    try (TestDriver driver = startCopy("v " + type)) {
      sendValues(driver, "source", input);

      assertThat(driver.takeDeadLetters())
          .singleElement()
          .asString()
          .contains("source.parse", cause);
      assertThat(takeRecords(driver, "target")).isEmpty();
    }
  }

  @Test
  void turnsUpsertsIntoAdditionsAndRemovals() {
    try (TestDriver driver =
        startScript(
            declareUpsert("source", "id INT, v INT, unused INT", "id")
                + declareDebezium("target", "v INT")
                + "INSERT INTO target SELECT v FROM source")) {
      sendValues(driver, "source", "{'id':1,'v':1}", "{'id':1,'v':1,'unused':2}", "{'id':1,'v':2}");
      sendDeletion(driver, "source", "{'id':2}");
      sendDeletion(driver, "source", "{ 'id': 1 }");

      assertThat(takeRecords(driver, "target"))
          .containsExactly(
              "{'before':null,'after':{'v':1},'op':'c'}",
              "{'before':{'v':1},'after':null,'op':'d'}",
              "{'before':null,'after':{'v':2},'op':'c'}",
              "{'before':{'v':2},'after':null,'op':'d'}");
      assertThat(driver.getStateEntryCount()).isZero();
    }
  }

  @Test
  void takesOnlyTheKeyOfDebeziumsRowBefore() {
    try (TestDriver driver =
        startScript(
            declareDebezium("source", "id INT PRIMARY KEY NOT ENFORCED, v INT NOT NULL")
                + declareUpsert("target", "id INT, v INT", "id")
                + "INSERT INTO target SELECT * FROM source")) {
      sendValues(
          driver,
          "source",
          "{'op':'r','after':{'id':1,'v':1},'source':{'op':'d'}}",
          "{'op':'u','before':{'id':1,'v':'?'},'after':{'id':1,'v':2}}",
          "{'op':'u','before':{'id':1},'after':{'id':null,'v':3}}",
          "{'op':'d','before':{'id':null},'after':null}",
          "{'op':'t'}",
          "{'payload':{'op':'c'}}");
      sendDeletion(driver, "source", "{'id':1}");

      assertThat(takeRecords(driver, "target"))
          .containsExactly(
              "{'id':1} {'id':1,'v':1}",
              "{'id':1} {'id':1,'v':2}",
              "{'id':1} null",
              "{'id':null} {'id':null,'v':3}",
              "{'id':null} null");
      assertThat(driver.takeDeadLetters())
          .hasSize(2)
          .last()
          .asString()
          .contains("schemas.enable=false");
    }
  }

  @Test
  void reportsAnOmittedRowAndItsRetraction() {
    try (TestDriver driver =
        startScript(
            declareUpsert("source", "id INT, v INT", "id")
                + declareUpsert("target", "id INT, q INT", "id")
                + "INSERT INTO target SELECT id, 6 / v FROM source")) {
      sendValues(driver, "source", "{'id':1,'v':2}", "{'id':1,'v':0}", "{'id':1,'v':3}");

      assertThat(takeRecords(driver, "target"))
          .containsExactly("{'id':1} {'id':1,'q':3}", "{'id':1} null", "{'id':1} {'id':1,'q':2}");
      assertThat(takeRecords(driver, "target-errors"))
          .containsExactly(
              "{'error':'division by zero','row':{'id':1,'v':0},'weight':1}",
              "{'error':'division by zero','row':{'id':1,'v':0},'weight':-1}");
    }
  }

  @Test
  void parsesARecordOnceForAllStatementsOfItsTable() {
    try (TestDriver driver =
        startScript(
            declareJson("source", "a INT, b INT")
                + declareJson("first", "a INT")
                + declareJson("`second`", "b INT").replace("'`second`'", "'second'")
                + "BEGIN STATEMENT SET; INSERT INTO first SELECT a FROM source;"
                + "INSERT INTO `second` SELECT b FROM source; END;")) {
      sendValues(driver, "source", "{'a':1,'b':2}", "{'a':1,'b':'?'}");

      assertThat(takeRecords(driver, "first")).containsExactly("{'a':1}");
      assertThat(takeRecords(driver, "second")).containsExactly("{'b':2}");
      assertThat(driver.takeDeadLetters()).hasSize(1);
    }
  }

  private static TestDriver startCopy(String columns) {
    return startScript(
        declareJson("source", columns)
            + declareJson("target", columns)
            + "INSERT INTO target SELECT * FROM source");
  }
}
