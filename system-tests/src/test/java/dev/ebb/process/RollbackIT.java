package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.metadata.ClassHistory;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.deploy.PipelineSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Rolls back a version that has one more field in each kind of state, and deploys it again. */
class RollbackIT {
  /** Emits a key's first state and any that differ from it, and then increments their fields. */
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import dev.ebb.json.Json;
      import java.util.*;

      public class Totals implements PipelineDefinition {
        record Total(FIELDS) {
          static final Total ZERO = new Total(ZEROS);
          Total increment() { return new Total(INCREMENTS); }
        }
        static final ValueState.Descriptor<Total> BINARY =
            new ValueState.Descriptor<>("binary", Codecs.ofRecord(Total.class), Total.ZERO);
        static final ValueState.Descriptor<Total> JSON =
            new ValueState.Descriptor<>("json", Json.createFormat(Total.class), Total.ZERO);
        static final MapState.Descriptor<Integer, List<Total>> MAP =
            new MapState.Descriptor<>("map", Codecs.INT, Codecs.ofList(JSON.codec()));
        static final ListState.Descriptor<Total> LIST =
            new ListState.Descriptor<>("list", BINARY.codec());
        record Wrapper(Total direct, Map<String, Total[]> byName) {}
        static final ValueState.Descriptor<Wrapper> NESTED = new ValueState.Descriptor<>(
            "nested", Json.createFormat(Wrapper.class), new Wrapper(Total.ZERO, Map.of()));
        public static class Bean { public List<Total> totals; }
        static final ListState.Descriptor<Bean> BEANS =
            new ListState.Descriptor<>("beans", Json.createFormat(Bean.class));

        record RENAMED(FIELDS) {}
        record Holder(List<RENAMED> renamed, Object reflected) {}
        public static class Reflected { PROPERTIES }
        static final ValueState.Descriptor<Holder> HOLDER = new ValueState.Descriptor<>(
            "holder", Json.createFormat(Holder.class), new Holder(null, null));
        static final tools.jackson.databind.ObjectMapper MAPPER =
            new tools.jackson.databind.ObjectMapper();

        static Object createReflected(Total total) {
          try {
            return MAPPER.convertValue(total, Class.forName("Totals$Reflected"));
          } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
          }
        }

        public String getName() { return "totals"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          var rows = pipeline.readFrom("rows").map("parse-row", Format.TEXT::readValue, Codecs.STRING)
              .keyBy(key -> key, KeyType.STRING);
          Total row = Total.ZERO.increment();
          var binaryTable = rows.toTable("binary-table", _ -> row, BINARY.codec());
          var jsonTable = rows.toTable("json-table", _ -> new Wrapper(row, Map.of()), NESTED.codec());
          pipeline.readFrom("lookups").map("parse-lookup", Format.TEXT::readValue, Codecs.STRING)
              .lookUp("read-binary", binaryTable, (key, table, context) ->
                  context.emit(String.valueOf(table.get(key))), Codecs.STRING)
              .lookUp("read-json", jsonTable, (line, table, context) -> context.emit(
                  line + " " + table.values().stream().map(Wrapper::direct).toList()), Codecs.STRING)
              .sinkTo("found-rows", Format.TEXT::toMessage);
          var localBinaryState = new ValueState.Descriptor<>("local-binary", BINARY.codec(), Total.ZERO);
          var localJsonState = new ValueState.Descriptor<>("local-json", JSON.codec(), Total.ZERO);
          var localRenamedState =
              new ListState.Descriptor<>("local-renamed", Json.createFormat(RENAMED.class));
          pipeline.readFrom("keys").map("parse", Format.TEXT::readValue, Codecs.STRING)
              .keyBy(key -> key, KeyType.STRING).process("total", (key, context) -> {
                var binary = context.getState(BINARY);
                var json = context.getState(JSON);
                var map = context.getState(MAP);
                var list = context.getState(LIST);
                var nested = context.getState(NESTED);
                var beans = context.getState(BEANS);
                var localBinary = context.getState(localBinaryState);
                var localJson = context.getState(localJsonState);
                var holder = context.getState(HOLDER);
                var localRenamed = context.getState(localRenamedState);
                if (list.size() > 0) {
                  var mismatches = new TreeMap<>(Map.of(
                      "json", json.get(),
                      "map", map.get(0).getFirst(),
                      "list", list.getAll().getLast(),
                      "nested-direct", nested.get().direct(),
                      "nested-array", nested.get().byName().get("name")[0],
                      "nested-bean", beans.getAll().getLast().totals.getFirst(),
                      "local-binary", localBinary.get(),
                      "local-json", localJson.get()));
                  Map.of(
                      "renamed", holder.get().renamed().getFirst(),
                      "reflected", holder.get().reflected(),
                      "local-renamed", localRenamed.getAll().getLast())
                      .forEach((name, value) ->
                          mismatches.put(name, MAPPER.convertValue(value, Total.class)));
                  mismatches.values().removeIf(binary.get()::equals);
                  context.emit(key + " " + binary.get() + (mismatches.isEmpty() ? "" : mismatches));
                }
                Total next = binary.get().increment();
                binary.set(next);
                json.set(next);
                map.put(0, List.of(next));
                list.add(next);
                nested.set(new Wrapper(next, Map.of("name", new Total[] {next})));
                var bean = new Bean();
                bean.totals = List.of(next);
                beans.add(bean);
                localBinary.set(next);
                localJson.set(next);
                var renamed = MAPPER.convertValue(next, RENAMED.class);
                holder.set(new Holder(List.of(renamed), createReflected(next)));
                localRenamed.add(renamed);
              }, Codecs.STRING).sinkTo("totals", Format.TEXT::toMessage);
        }
      }
      """;

  private static final List<String> KEYS =
      IntStream.range(0, 20).mapToObj(index -> "key-" + index).toList();

  @TempDir private Path directory;
  private EbbProcesses ebb;

  @AfterEach
  void stopProcesses() {
    ebb.stopProcesses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesARestoredFieldItsDefaultForEveryKey(boolean hasLegacyRollback) throws Exception {
    ebb = new EbbProcesses(directory);
    buildJar("old", "int count", "0", "count + 1");
    buildJar("new", "int count, long added", "0, 0", "count + 1, added + 1");
    ebb.startCluster(0, "--pipeline=totals", "--jar=new.jar", "--shards=4");
    sendKeys(KEYS);
    produceKeys("rows", List.of("row"));
    await()
        .atMost(EbbProcesses.TIMEOUT)
        .until(() -> lookUpRow().contains("Total[count=1, added=1] [Total[count=1, added=1]]"));

    if (hasLegacyRollback) {
      deployWithoutCatalog("old");
    } else {
      deployJar("old");
    }
    assertThat(sendKeys(List.of("key-0"))).containsExactly("key-0 Total[count=1]");
    deployJar("new");

    List<String> otherKeys = KEYS.subList(1, KEYS.size());
    assertThat(sendKeys(List.of("key-0"))).containsExactly("key-0 Total[count=2, added=0]");
    assertThat(sendKeys(otherKeys))
        .hasSameSizeAs(otherKeys)
        .allMatch(line -> line.endsWith(" Total[count=1, added=0]"));
    assertThat(sendKeys(otherKeys))
        .hasSameSizeAs(otherKeys)
        .allMatch(line -> line.endsWith(" Total[count=2, added=1]"));
    assertThat(lookUpRow()).containsExactly("Total[count=1, added=0] [Total[count=1, added=0]]");
  }

  private List<String> lookUpRow() {
    produceKeys("lookups", List.of("row"));
    return ebb.readLines("found-rows", "rows", _ -> true);
  }

  /** Returns the outputs, which a task releases before it acknowledges their inputs. */
  private List<String> sendKeys(List<String> keys) {
    produceKeys("keys", keys);
    return ebb.readLines("totals", "test", _ -> true);
  }

  private void produceKeys(String topic, List<String> keys) {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", ebb.getBootstrapAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      keys.forEach(key -> producer.send(new ProducerRecord<>(topic, key, key)));
    }
  }

  private void deployJar(String name) throws Exception {
    ebb.runEbb("deploy", ebb.getUrlOption(), "--pipeline=totals", "--jar=" + name + ".jar");
  }

  /** Deploys a layout like those of release 0.1.0, which say nothing about classes. */
  private void deployWithoutCatalog(String name) throws Exception {
    try (AdminClient client =
        CommandLine.populateCommand(new UrlOption(), ebb.getUrlOption()).createClient()) {
      PipelineSource.Draft draft =
          new PipelineSource(directory.resolve(name + ".jar"), "totals", Map.of(), true)
              .draftNextVersion(client.getDeployment(), client::downloadContent);
      for (byte[] content : draft.contents()) {
        client.uploadContent(content);
      }
      Deployment next = draft.deployment();
      client.proposeDeployment(
          next.withLayout(next.layout().withClassHistory(ClassHistory.EMPTY)), false);
      await()
          .atMost(EbbProcesses.TIMEOUT)
          .until(
              () -> client.getStatus().pipeline(),
              status -> status.version() == next.getVersion() && status.outdatedTasks() == 0);
    }
  }

  private void buildJar(String name, String fields, String zeros, String increments)
      throws Exception {
    PipelineJars.buildJar(
        directory.resolve(name),
        "Totals",
        SOURCE
            .replace("RENAMED", "Renamed_" + name)
            .replace("PROPERTIES", "public " + fields.replace(",", "; public") + ";")
            .replace("FIELDS", fields)
            .replace("ZEROS", zeros)
            .replace("INCREMENTS", increments));
  }
}
