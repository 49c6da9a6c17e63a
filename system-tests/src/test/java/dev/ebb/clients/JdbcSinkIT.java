package dev.ebb.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.api.sink.TransactionalSink.Position;
import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.connectors.common.TrialWriter;
import dev.ebb.connectors.common.UnknownFailure;
import dev.ebb.connectors.jdbc.JdbcSinkFactory;
import dev.ebb.testsupport.PostgreSql;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the JDBC sink as a worker does, against a real server. */
@EnabledIfEnvironmentVariable(named = "EBB_POSTGRESQL_BIN", matches = ".+")
class JdbcSinkIT {
  private static final String ROWS = "SELECT * FROM \"Truck state\" ORDER BY 1";
  private static PostgreSql database;

  private final List<TransactionalSink> sinks = new ArrayList<>();
  private final Map<String, String> properties =
      new HashMap<>(
          Map.of(
              "url", database.getUrl(), "user", PostgreSql.USER, "password", PostgreSql.PASSWORD));
  private TransactionalSink sink;
  private SinkWriter writer;
  private long offset;

  @BeforeAll
  static void startDatabase() throws Exception {
    database = new PostgreSql(FreePorts.findRange(1));
  }

  @AfterAll
  static void stopDatabase() throws IOException {
    database.close();
  }

  @BeforeEach
  void openWriter() throws Exception {
    database.executeSql(
        """
        DROP TABLE IF EXISTS "Truck state", ebb_sink_offsets;
        CREATE TABLE "Truck state" (truck_id int PRIMARY KEY, "order" varchar(40), fuel numeric CHECK (fuel >= 0))
        """);
    sink = createSink("\"Truck state\"");
    sink.prepareTarget();
    sink.storeStartOffsets(Map.of(0, 0L));
    writer = sink.openWriter("writer");
  }

  @AfterEach
  void closeSinks() throws IOException {
    for (TransactionalSink each : sinks) {
      each.close();
    }
  }

  @Test
  void upsertsInOrderAndKeepsTheColumnsThatARecordLacks() throws Exception {
    writeValues(
        "{\"truckId\": 1, \"order\": \"a\", \"fuel\": 1}",
        "{\"truck_id\": 1, \"fuel\": 0.10000000000000000001}",
        "{\"truckId\": 1, \"order\": \"b\"}",
        "{\"truckId\": 1}");

    assertThat(database.executeSql(ROWS)).containsExactly("1 b 0.10000000000000000001");
    assertThat(sink.readPositions())
        .isEqualTo(Map.of("cluster", new Position(Map.of(0, 4L), true)));
  }

  @Test
  void findsRowsByTheirKeyAlsoIfTheStatisticsAreOfAnEmptyTable() throws Exception {
    database.executeSql(
        """
        ALTER TABLE "Truck state" ADD read_row_count bigint
          DEFAULT pg_stat_get_xact_tuples_returned('"Truck state"'::regclass)
            + pg_stat_get_xact_tuples_returned('"Truck state_pkey"'::regclass);
        ANALYZE "Truck state"
        """);
    writeValues(
        IntStream.range(0, 1000)
            .mapToObj("{\"truckId\": %d, \"fuel\": 1}"::formatted)
            .toArray(String[]::new));

    assertThat(database.executeSql("SELECT max(read_row_count) FROM \"Truck state\""))
        .containsExactly("0");
  }

  @Test
  void storesSqlSyntaxAsText() throws Exception {
    writeValues("{\"truckId\": 1, \"order\": \"'); DROP TABLE ebb_sink_offsets; --?\"}");

    assertThat(database.executeSql(ROWS))
        .containsExactly("1 '); DROP TABLE ebb_sink_offsets; --? null");
  }

  @Test
  void deletesTheRowOfARecordWithoutAValue() throws Exception {
    writeValues("{\"truckId\": 1}", "{\"truckId\": 2}");
    writer.writeBatches(
        List.of(new SinkBatch(0, 2, 3, List.of(new Message(Bytes.encodeUtf8("1"), null)))));

    assertThat(database.executeSql(ROWS)).containsExactly("2 null null");
  }

  @Test
  void convertsNestedValuesAndAppendsToATableWithoutAKey() throws Exception {
    database.executeSql("CREATE TABLE log (tags text[], detail jsonb, day date)");
    String value = "{\"tags\": [\"a\", \"b\"], \"detail\": {\"x\": 1}, \"day\": \"2026-03-31\"}";
    writer = createSink("log").openWriter("other");
    writeValues(value, value);

    assertThat(database.executeSql("SELECT * FROM log"))
        .hasSize(2)
        .containsOnly("{a,b} {\"x\": 1} 2026-03-31");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "no JSON",
        "[1]",
        "{}",
        "{\"truckId\": 2} {}",
        "{\"truckId\": \"text\"}",
        "{\"truckId\": 2, \"fuel\": -1}",
        "{\"fuel\": 1}",
        "{\"truckId\": 2, \"truck_id\": 3}",
        "{\"truckId\": 2, \"order\": \"\\u0000\"}",
        "{\"truckId\": 2, \"order\": \"more than the forty characters of the column\"}",
        "{\"truckId\": 2, \"fuel) VALUES (1); --\": 1}"
      })
  void storesNothingOfARejectedWriteAndContinues(String value) throws Exception {
    assertThatThrownBy(() -> writeValues("{\"truckId\": 1}", value))
        .isInstanceOf(RejectedRecordException.class);
    writeValues("{\"truckId\": 3}");

    assertThat(database.executeSql(ROWS)).containsExactly("3 null null");
  }

  @Test
  void acceptsARejectedRecordOnceItsColumnIsAdded() throws Exception {
    String value = "{\"truckId\": 1, \"driver\": \"d\"}";
    assertThatThrownBy(() -> writeValues(value))
        .hasMessageContaining("no column for the field 'driver'");
    database.executeSql("ALTER TABLE \"Truck state\" ADD driver text");
    writeValues(value);

    assertThat(database.executeSql(ROWS)).containsExactly("1 null null d");
  }

  @Test
  void followsAChangeOfTheTableWithoutAFailure() throws Exception {
    database.executeSql("ALTER TABLE \"Truck state\" ALTER fuel TYPE numeric(4, 1)");
    writeValues("{\"truckId\": 1, \"fuel\": 1}");
    database.executeSql("ALTER TABLE \"Truck state\" ALTER fuel TYPE numeric(8, 4)");
    writeValues("{\"truckId\": 1, \"fuel\": 1.2345}");
    assertThat(database.executeSql(ROWS)).containsExactly("1 null 1.2345");

    database.executeSql("ALTER TABLE \"Truck state\" ADD driver text");
    writeValues("{\"truckId\": 1, \"driver\": \"d\"}");

    assertThat(database.executeSql(ROWS)).containsExactly("1 null 1.2345 d");
  }

  @Test
  void updatesARowWithoutItsRequiredColumns() throws Exception {
    database.executeSql("ALTER TABLE \"Truck state\" ALTER \"order\" SET NOT NULL");
    writeValues(
        "{\"truckId\": 1, \"order\": \"a\"}", "{\"truckId\": 1, \"fuel\": 2}", "{\"truckId\": 1}");

    assertThat(database.executeSql(ROWS)).containsExactly("1 a 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "other_partition"})
  void keepsARowWhoseUpdateATriggerSuppresses(String triggerTable) throws Exception {
    openTableWithTrigger(triggerTable);
    writeValues(
        "{\"id\": 1, \"name\": \"a\", \"depot\": 1}",
        "{\"id\": 1, \"depot\": 1}",
        "{\"id\": 1, \"depot\": 2}");

    assertThat(database.executeSql("SELECT * FROM other")).containsExactly("1 a 2");
  }

  @Test
  void insertsARowThatAnotherTransactionDeletesDuringItsUpdate() throws Exception {
    openTableWithTrigger("other");
    writeValues("{\"id\": 1, \"name\": \"a\"}");
    try (var threads = Executors.newCachedThreadPool();
        Connection deleter =
            DriverManager.getConnection(database.getUrl(), PostgreSql.USER, PostgreSql.PASSWORD);
        Statement statement = deleter.createStatement()) {
      deleter.setAutoCommit(false);
      statement.execute("DELETE FROM other");
      threads.submit(() -> catchThrowable(() -> writeValues("{\"id\": 1, \"name\": \"b\"}")));
      await()
          .atMost(Program.TIMEOUT)
          .until(
              () -> !database.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
      deleter.commit();
    }

    assertThat(database.executeSql("SELECT * FROM other")).containsExactly("1 b null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY DEFERRABLE", "GENERATED ALWAYS AS IDENTITY PRIMARY KEY"})
  void upsertsByAnyKindOfPrimaryKey(String constraint) throws Exception {
    openTable("id int " + constraint + ", depot int");
    writeValues("{\"id\": 7, \"depot\": 1}", "{\"id\": 7, \"depot\": 2}", "{\"id\": 8}");

    assertThat(database.executeSql("SELECT * FROM other ORDER BY 1"))
        .containsExactly("7 2", "8 null");
  }

  @Test
  void rejectsARowThatAPolicyForbidsButRetriesAMissingPrivilege() throws Exception {
    openTable("id int, words tsquery");
    database.executeSql(
        """
        CREATE ROLE restricted LOGIN PASSWORD 'secret';
        GRANT ALL ON other, ebb_sink_offsets TO restricted;
        ALTER TABLE other ENABLE ROW LEVEL SECURITY;
        CREATE POLICY positive ON other USING (id > 0)
        """);
    properties.putAll(Map.of("user", "restricted", "password", "secret"));
    writer = createSink("other").openWriter("restricted");

    for (String value : List.of("{\"id\": 0}", "{\"id\": 1, \"words\": \"a & & b\"}")) {
      assertThatThrownBy(() -> writeValues(value))
          .isInstanceOf(RejectedRecordException.class)
          .hasCauseInstanceOf(SQLException.class);
    }
    database.executeSql("REVOKE INSERT ON other FROM restricted");
    assertThatThrownBy(() -> writeValues("{\"id\": 1}")).isInstanceOf(IOException.class);
  }

  @Test
  void namesTheRecordOfATriggersOwnErrorWithoutBlamingIt() throws Exception {
    openTable("id int");
    database.executeSql(
        """
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN RAISE SQLSTATE 'ZZ001'; END$$;
        CREATE TRIGGER fail BEFORE INSERT ON other FOR EACH ROW EXECUTE FUNCTION fail()
        """);

    assertThatThrownBy(() -> writeValues("{\"id\": 1}"))
        .isInstanceOf(RejectedRecordException.class)
        .hasCauseInstanceOf(UnknownFailure.class);
  }

  /** Updates still succeed, so an accepted record would not show that an insert is at fault. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE other ADD note text",
        "ALTER TABLE audit ADD note text NOT NULL",
        "SELECT setval('other_number_seq', 2147483647)"
      })
  void blamesNoRecordForAFaultyTriggerOrAnExhaustedSequence(String fault) throws Exception {
    openTable("id int PRIMARY KEY, number serial");
    database.executeSql(
        """
        DROP TABLE IF EXISTS audit; CREATE TABLE audit (LIKE other);
        CREATE OR REPLACE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN INSERT INTO audit SELECT NEW.*; RETURN NEW; END$$;
        CREATE TRIGGER audit AFTER INSERT ON other FOR EACH ROW EXECUTE FUNCTION audit_row();
        """
            + fault);

    assertThatThrownBy(() -> writeValues("{\"id\": 1}"))
        .isInstanceOf(RejectedRecordException.class)
        .hasCauseInstanceOf(UnknownFailure.class);
  }

  @Test
  void triesARecordAgainstDeferredConstraintsAndStoresNothing() throws Exception {
    openTable("id int PRIMARY KEY, parent int REFERENCES other DEFERRABLE INITIALLY DEFERRED");
    var trials = (TrialWriter) writer;
    trials.tryBatch(createBatch("{\"id\": 1}"));

    assertThatThrownBy(() -> trials.tryBatch(createBatch("{\"id\": 2, \"parent\": 1}")))
        .isInstanceOf(RejectedRecordException.class);
    assertThat(database.executeSql("SELECT * FROM other")).isEmpty();
    writeValues("{\"id\": 3}");
  }

  @Test
  void rejectsAFieldForAGeneratedColumn() throws Exception {
    database.executeSql(
        "ALTER TABLE \"Truck state\" ADD twice numeric GENERATED ALWAYS AS (2 * fuel) STORED");

    assertThatThrownBy(() -> writeValues("{\"truckId\": 1, \"twice\": 2}"))
        .isInstanceOf(RejectedRecordException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0000001", "1e400", "true", "[1.50, {\"a\": -0}]"})
  void storesAValueInATextColumnAsItWasWritten(String json) throws Exception {
    String padding = " ".repeat(40_000); // Exceeds the parser's buffer.
    writeValues("{\"truckId\":1," + padding + "\"order\":" + json + "}");

    assertThat(database.executeSql(ROWS)).containsExactly("1 " + json + " null");
  }

  @Test
  void rejectsAnUnpairedSurrogate() {
    assertThatThrownBy(() -> writeValues("{\"truckId\": 1, \"order\": \"\\ud800\"}"))
        .isInstanceOf(RejectedRecordException.class);
  }

  @Test
  void refusesAWriterThatAnotherHasOvertaken() throws Exception {
    writeValues("{\"truckId\": 1, \"order\": \"new\"}");
    offset = 0;

    assertThatThrownBy(() -> writeValues("{\"truckId\": 1, \"order\": \"stale\"}"))
        .isInstanceOf(IOException.class);
    assertThat(database.executeSql(ROWS)).containsExactly("1 new null");
  }

  @Test
  void keepsTheFirstStartOffsets() throws Exception {
    sink.storeStartOffsets(Map.of(0, 9L, 1, 9L));

    assertThat(sink.readPositions())
        .isEqualTo(Map.of("cluster", new Position(Map.of(0, 0L), false)));
  }

  @Test
  void namesAnAbsentTable() {
    assertThatThrownBy(() -> createSink("absent").prepareTarget())
        .hasMessageContaining("no table 'absent'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text        | "A-1"                  | A-1
          text        | "A-1"                  | {"skuCode": "A-1"}
          text        | "{\\"id\\": 1}"          | {"id": 1}
          varchar(3)  | "A-1"                  | {"skuCode": "A-1"}
          int         | 7                      | {"sku_code": 7}
          jsonb       | {"id": 1}              | {"id":1}
          bytea       | "AQID"                 | AQID
          """)
  void deletesByAKeyOfOneColumn(String type, String field, String key) throws Exception {
    openTable("sku_code " + type + " PRIMARY KEY");
    writeValues("{\"skuCode\": " + field + "}");
    writeDeletion(key);

    assertThat(database.executeSql("SELECT * FROM other")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "char(40)", "label", "jsonb"})
  void deletesTheRowThatHasAWholeJsonKey(String type) throws Exception {
    database.executeSql("DROP DOMAIN IF EXISTS label CASCADE; CREATE DOMAIN label AS varchar(40)");
    openTable("id " + type + " PRIMARY KEY, depot int");
    database.executeSql(
        """
        INSERT INTO other VALUES ('1', 1), ('{"id": 1}', 2), ('{"id": 1, "depot": 3}', 3),
          ('{"id": 1, "region": "eu"}', 4)
        """);
    writeDeletion("{\"id\": 1}");
    writeDeletion("{\"id\": 1, \"depot\": 3}");
    writeDeletion("{\"id\": 1, \"region\": \"eu\"}");
    writeDeletion("{\"id\": 1, \"region\": \"absent\"}");

    assertThat(database.executeSql("SELECT depot FROM other")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "text COLLATE \"en-x-icu\"", "jsonb"})
  void rejectsATombstoneThatMayBeForAnAbsentJsonKey(String type) throws Exception {
    openTable("id " + type + " PRIMARY KEY, depot int");
    database.executeSql("INSERT INTO other VALUES ('1', 1), ('2', 2), ('{\"id\": 1}', 3)");

    assertThatThrownBy(() -> writeDeletion("{\"id\": 2}")).hasMessageContaining("ambiguous");
    writeDeletion("{\"id\": 1}");
    assertThatThrownBy(() -> writeDeletion("{\"id\": 1}"))
        .isInstanceOf(RejectedRecordException.class)
        .hasMessageContaining("ambiguous");
    writeDeletion("{\"id\": 3}");

    assertThat(database.executeSql("SELECT depot FROM other")).containsExactly("1", "2");
  }

  @Test
  void boundsItsPlansAndKeepsTheOrderOfRecordsWithDifferentFields() throws Exception {
    database.executeSql(
        """
        CREATE FUNCTION count_plans() RETURNS bigint LANGUAGE sql
          AS $$SELECT count(*) FROM pg_backend_memory_contexts WHERE name = 'CachedPlan'$$
        """);
    openTable(
        "id int, row_number serial, plan_count bigint DEFAULT count_plans()"
            + formatSetBits(1023, ", c%d int"));
    writeValues(
        IntStream.range(1, 1024)
            .mapToObj(id -> "{\"id\": " + id + formatSetBits(id, ", \"c%d\": 1") + "}")
            .toArray(String[]::new));

    assertThat(
            database.executeSql(
                "SELECT count(*), max(plan_count) < 700 FROM other WHERE id = row_number"))
        .containsExactly("1023 t");
  }

  @Test
  void rejectsAKeyWithMoreFieldsThanThePrimaryKey() throws Exception {
    openTable("sku text PRIMARY KEY, depot int");

    assertThatThrownBy(() -> writeDeletion("{\"sku\": \"A-1\", \"depot\": 1}"))
        .isInstanceOf(RejectedRecordException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          bytea       | "AQID"                                     | '\\x010203'
          bytea       | "\\\\x01"                                    | '\\x01'
          bytea[]     | ["AQ==", null, ""]                         | ARRAY['\\x01', NULL, '']
          bytea[]     | "{}"                                       | '{}'
          bytea[]     | "{a,NULL}"                                 | ARRAY['\\x61', NULL]
          bytea[]     | [["AQ=="], ["Ag=="]]                       | ARRAY[['\\x01'], ['\\x02']]
          photo[]     | "{a}"                                      | ARRAY['\\x61']
          photo       | "AQID"                                     | '\\x010203'
          scan[]      | [{"note": "AQID", "image": "AQID"}]        | ARRAY[('AQID', '\\x010203')]
          text        | "10:00Z[UTC]"                              | '10:00Z[UTC]'
          timestamptz | "2026-03-01T10:00:00+01:00[Europe/Berlin]" | '2026-03-01 09:00Z'
          timestamptz | "2026-03-01T10:00Z[UTC]"                   | '2026-03-01 10:00Z'
          timestamptz | 1782907200123                              | '2026-07-01 12:00:00.123Z'
          timestamptz | 1701010101                                 | '2023-11-26 14:48:21Z'
          timestamp   | "1782907200000000"                         | '2026-07-01 12:00'
          date[]      | [20635, 20260702]                          | '{2026-07-01,2026-07-02}'
          """)
  void storesBytesAndZonedTimesAsEbbWritesThem(String type, String json, String expectedSql)
      throws Exception {
    database.executeSql(
        """
        DROP DOMAIN IF EXISTS photo CASCADE; DROP TYPE IF EXISTS scan CASCADE;
        CREATE DOMAIN photo AS bytea; CREATE TYPE scan AS (note text, image photo)
        """);
    openTable("content " + type);
    writeValues("{\"content\": " + json + "}");

    assertThat(database.executeSql("SELECT content FROM other"))
        .isEqualTo(database.executeSql("SELECT (%s)::%s".formatted(expectedSql, type)));
  }

  @Test
  void rejectsBytesThatAreNotBase64() throws Exception {
    openTable("content bytea");

    assertThatThrownBy(() -> writeValues("{\"content\": \"two words\"}"))
        .isInstanceOf(RejectedRecordException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SYSTEM", "DATABASE postgres", "ROLE ebb"})
  void readsATimeWithoutAnOffsetInTheDatabasesZone(String scope) throws Exception {
    database.executeSql("ALTER " + scope + " SET timezone = 'Asia/Kathmandu'");
    try {
      openTable("time timestamptz");
      writeValues("{\"time\": \"2026-07-01T12:00:00\"}");
    } finally {
      database.executeSql("ALTER " + scope + " RESET timezone");
    }

    assertThat(database.executeSql("SELECT time AT TIME ZONE 'UTC' FROM other"))
        .containsExactly("2026-07-01 06:15:00");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"DATABASE postgres | ISO, DMY", "ROLE ebb | German", "ROLE ebb | SQL, European"})
  void readsADateInTheDatabasesOrder(String scope, String style) throws Exception {
    database.executeSql("ALTER %s SET datestyle = '%s'".formatted(scope, style));
    try {
      openTable("day date PRIMARY KEY");
      writeValues("{\"day\": \"04.03.2026\"}", "{\"day\": \"05/06/2026\"}");
      writeDeletion("05.06.2026");
    } finally {
      database.executeSql("ALTER " + scope + " RESET datestyle");
    }

    assertThat(database.executeSql("SELECT to_char(day, 'YYYY-MM-DD') FROM other"))
        .containsExactly("2026-03-04");
  }

  @ParameterizedTest
  @CsvSource({"date, 1701010101", "date, 260701", "timestamptz, 260701"})
  void rejectsAnAmbiguousNumberForATime(String type, String json) throws Exception {
    openTable("due " + type);

    assertThatThrownBy(() -> writeValues("{\"due\": " + json + "}"))
        .isInstanceOf(RejectedRecordException.class)
        .hasMessageContaining("'due'");
  }

  @Test
  void commitsDurablyForAUserWithoutPrivilegesWhoseDefaultIsAsynchronous() throws Exception {
    openTable("id int, mode text DEFAULT current_setting('synchronous_commit')");
    database.executeSql(
        """
        CREATE ROLE clerk LOGIN PASSWORD '%s'; ALTER ROLE clerk SET synchronous_commit = off;
        GRANT SELECT, INSERT, UPDATE ON other, ebb_sink_offsets TO clerk
        """
            .formatted(PostgreSql.PASSWORD));
    properties.put("user", "clerk");
    writer = createSink("other").openWriter("clerk");
    writeValues("{\"id\": 1}");

    assertThat(database.executeSql("SELECT mode FROM other")).containsExactly("on");
  }

  @Test
  void acceptsColumnsWithTheNamesAndQuotesOfItsScript() throws Exception {
    openTable("shape int PRIMARY KEY, fields int, found int, \"it's \\ $$ ?%s\" int");
    String value = "{\"shape\": 1, \"fields\": 2, \"found\": 3, \"it's \\\\ $$ ?%s\": 4}";
    writeValues(value, value, "{\"shape\": 2}");
    writeDeletion("2");

    assertThat(database.executeSql("SELECT * FROM other")).containsExactly("1 2 3 4");
  }

  @Test
  void endsItsStatementOnTheServerIfTheTableStaysLocked() throws Exception {
    properties.put("socketTimeout", "2");
    openTable("id int");
    try (Connection locker =
            DriverManager.getConnection(database.getUrl(), PostgreSql.USER, PostgreSql.PASSWORD);
        Statement statement = locker.createStatement()) {
      locker.setAutoCommit(false);
      statement.execute("LOCK TABLE other");

      assertThatThrownBy(() -> writeValues("{\"id\": 1}")).isInstanceOf(IOException.class);
      await()
          .atMost(Program.TIMEOUT)
          .until(() -> database.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
    }
  }

  @Test
  void reconnectsIfItsConnectionStallsWithinALargeWrite() throws Exception {
    openTable("id int, padding text");
    // Exceeds the sockets' buffers.
    String value = "{\"id\": 1, \"padding\": \"" + "p".repeat(16_000_000) + "\"}";
    int serverPort = URI.create(database.getUrl().substring("jdbc:".length())).getPort();
    try (var threads = Executors.newCachedThreadPool();
        var proxy = new StallingProxy(serverPort, /* maxBytes= */ 100_000)) {
      properties.put("url", database.getUrl().replace(":" + serverPort, ":" + proxy.getPort()));
      properties.put("socketTimeout", "2");
      writer = createSink("other").openWriter("stalled");

      assertThat(threads.submit(() -> catchThrowable(() -> writeValues(value))))
          .succeedsWithin(Program.TIMEOUT)
          .isInstanceOf(IOException.class);
      writeValues("{\"id\": 2}");
    }

    assertThat(database.executeSql("SELECT id FROM other")).containsExactly("2");
  }

  /** The server applies no timeout while it reads a statement. */
  @ParameterizedTest
  @ValueSource(strings = {"ebb.changes", "UPDATE ebb_sink_offsets", "variable_conflict"})
  void endsTheTransactionOfAWriterThatIsPausedWithinAStatement(String statementText)
      throws Exception {
    properties.put("socketTimeout", "2");
    openTable("id int");
    writeValues("{\"id\": 1}");
    properties.put("socketFactory", PausingSocketFactory.class.getName());
    properties.put("socketFactoryArg", statementText);
    SinkWriter paused = createSink("other").openWriter("paused");
    var batch = new SinkBatch(0, 1, 2, List.of(new Message(null, Bytes.encodeUtf8("{\"id\": 2}"))));
    try (var threads = Executors.newCachedThreadPool()) {
      threads.submit(() -> catchThrowable(() -> paused.writeBatches(List.of(batch))));
      await().atMost(Program.TIMEOUT).until(PausingSocketFactory.PAUSES::tryAcquire);
      try {
        threads.submit(() -> database.executeSql("ALTER TABLE other ADD added int"));
        await()
            .atMost(Program.TIMEOUT)
            .until(
                () -> !database.executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());

        await()
            .atMost(Program.TIMEOUT)
            .until(() -> catchThrowable(() -> writeValues("{\"id\": 3, \"added\": 4}")) == null);
      } finally {
        PausingSocketFactory.RESUMPTIONS.release();
      }
    }

    assertThat(database.executeSql("SELECT * FROM other ORDER BY 1"))
        .containsExactly("1 null", "3 4");
  }

  /** Two workers' connections share one backend, and repeat their statements in another order. */
  @Test
  void leavesNothingInAPooledSession() throws Exception {
    assumeTrue(Files.isExecutable(PostgreSql.PGBOUNCER));
    String url = database.startPooler(FreePorts.findRange(1));
    properties.put("url", url);
    openTable("id int PRIMARY KEY");
    List<SinkWriter> writers = List.of(writer, createSink("other").openWriter("second"));
    for (int id = 0; id < 30; id++) {
      writer = writers.get(id % 2);
      writeValues("{\"id\": " + id + "}");
      if (id % 3 != 0) {
        writeDeletion(Integer.toString(id));
      }
    }

    assertThat(database.executeSql("SELECT count(*), sum(id % 3) FROM other"))
        .containsExactly("10 0");
    assertThat(
            database.executeSql(
                url,
                "SELECT count(*), current_setting('enable_seqscan') FROM pg_prepared_statements"))
        .containsExactly("0 on");
  }

  private static String formatSetBits(int bits, String template) {
    return BitSet.valueOf(new long[] {bits}).stream()
        .mapToObj(template::formatted)
        .collect(Collectors.joining());
  }

  private void openTable(String columns) throws Exception {
    database.executeSql("DROP TABLE IF EXISTS other; CREATE TABLE other (" + columns + ")");
    writer = createSink("other").openWriter("other");
  }

  private void openTableWithTrigger(String triggerTable) throws Exception {
    database.executeSql(
        """
        DROP TABLE IF EXISTS other;
        CREATE TABLE other (id int PRIMARY KEY, name text NOT NULL, depot int) PARTITION BY LIST (id);
        CREATE TABLE other_partition PARTITION OF other DEFAULT;
        CREATE TRIGGER suppress BEFORE UPDATE ON %s
          FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
        """
            .formatted(triggerTable));
    writer = createSink("other").openWriter("other");
  }

  private void writeDeletion(String key) throws Exception {
    var deletion = new Message(Bytes.encodeUtf8(key), null);
    writer.writeBatches(List.of(new SinkBatch(0, offset, offset + 1, List.of(deletion))));
    offset++;
  }

  private void writeValues(String... values) throws Exception {
    writer.writeBatches(List.of(createBatch(values)));
    offset += values.length;
  }

  private SinkBatch createBatch(String... values) {
    List<Message> messages =
        Stream.of(values).map(value -> new Message(null, Bytes.encodeUtf8(value))).toList();
    return new SinkBatch(0, offset, offset + values.length, messages);
  }

  private TransactionalSink createSink(String table) {
    properties.put("table", table);
    var context = new SinkContext("cluster", "out", "jdbc:" + table, Map.copyOf(properties));
    sinks.add((TransactionalSink) new JdbcSinkFactory().createSink(context));
    return sinks.getLast();
  }
}
