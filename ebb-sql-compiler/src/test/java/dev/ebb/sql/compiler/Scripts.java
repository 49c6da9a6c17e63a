package dev.ebb.sql.compiler;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.deploy.SqlCompiler;
import dev.ebb.sql.SqlPipeline;
import dev.ebb.sql.plan.Plan;
import dev.ebb.testkit.TestDriver;
import java.util.List;

/** Writes, compiles and runs the scripts of tests. */
final class Scripts {
  private Scripts() {}

  static String declareJson(String name, String columns) {
    return declareTable(name, columns, "'connector' = 'kafka', 'format' = 'json'");
  }

  static String declareDebezium(String name, String columns) {
    return declareTable(name, columns, "'connector' = 'kafka', 'format' = 'debezium-json'");
  }

  static String declareUpsert(String name, String columns, String key) {
    return declareTable(
        name,
        columns + ", PRIMARY KEY (" + key + ") NOT ENFORCED",
        "'connector' = 'upsert-kafka', 'key.format' = 'json', 'value.format' = 'json'");
  }

  static SqlCompiler.Result compileScript(String script) {
    return new ScriptCompiler().compileScript("job.sql", script, null, 1);
  }

  static TestDriver startScript(String script) {
    return startPlan(compileScript(script).plan());
  }

  static TestDriver startPlan(byte[] json) {
    Plan plan = Plan.decode(json);
    return TestDriver.startStages(pipeline -> SqlPipeline.addStages(pipeline, plan));
  }

  /** Sends values in which a single quote stands for a double one. */
  static void sendValues(TestDriver driver, String topic, String... values) {
    List.of(values).forEach(value -> driver.sendText(topic, value.replace('\'', '"')));
  }

  static void sendDeletion(TestDriver driver, String topic, String key) {
    driver.sendMessage(topic, new Message(Bytes.encodeUtf8(key.replace('\'', '"')), null));
  }

  /** Returns each record as its key, if any, and its value, with single quotes. */
  static List<String> takeRecords(TestDriver driver, String topic) {
    return driver.takeMessages(topic).stream()
        .map(
            message ->
                (message.key() == null ? "" : message.key().decodeUtf8() + " ")
                    + (message.value() == null ? "null" : message.value().decodeUtf8()))
        .map(text -> text.replace('"', '\''))
        .toList();
  }

  private static String declareTable(String name, String columns, String options) {
    return "CREATE TABLE %s (%s) WITH ('topic' = '%s', %s);\n"
        .formatted(name, columns, name, options);
  }
}
