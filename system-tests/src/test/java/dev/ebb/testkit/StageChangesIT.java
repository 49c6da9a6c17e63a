package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.deploy.PipelineSource;
import dev.ebb.process.PipelineJars;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The changes of stages, states and keys in docs/reference/deploys.md, with their rollbacks. */
class StageChangesIT {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import java.time.Duration;

      public class Stages implements PipelineDefinition {
        record User(String name, int age) {}
        record Visit(User user) {}

        public String getName() { return "stages"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          String change = parameters.getString("change").orElseThrow();
          Codec<Visit> codec = change.contains("JSON") ? dev.ebb.json.Json.createFormat(Visit.class) : Codecs.ofRecord(Visit.class);
          var input = pipeline.readFrom(change.equals("other input") ? "other" : "in");
          Stream<Visit> visits = input.map("parse", message -> new Visit(new User(Format.TEXT.readValue(message), 0)), codec);
          switch (change) {
            case "stateless stage" -> visits = visits.filter("all", _ -> true);
            case "new chain" -> visits = visits.startNewChain();
            case "keyed branch" -> visits.keyBy(visit -> visit.user().age(), KeyType.INT).process("ages", (_, _) -> {}, Codecs.STRING).sinkTo("side", Format.TEXT::toMessage);
            case "combine" -> input.combine("merge", _ -> 0, (left, _) -> left, Duration.ZERO).sinkTo("side", message -> message);
            case "input topic" -> pipeline.readFrom("more").sinkTo("side", message -> message);
            case "output topic" -> input.sinkTo("side", message -> message);
            default -> {}
          }
          var keyed = visits.keyBy(visit -> selectKey(visit.user(), change), KeyType.STRING);
          if (change.equals("keyed stage")) {
            keyed = keyed.process("pass", (visit, context) -> context.emit(visit), codec);
          }
          if (change.equals("state type")) {
            addCounter(keyed, new ListState.Descriptor<>("visits", Codecs.STRING), "");
          } else {
            var list = new ListState.Descriptor<>(change.equals("state name") ? "other" : "visits", Codecs.INT);
            addCounter(keyed, change.equals("TTL") ? list.withTtl(Duration.ofHours(1)) : list, 0);
          }
        }

        static String selectKey(User user, String change) {
          if (change.contains("rare name") && user.name().equals("administrator")) return "root";
          if (change.contains("rare number") && user.age() == 4711) return "old";
          return change.contains("lower case") ? user.name().toLowerCase() : user.name();
        }

        static <V> void addCounter(KeyedStream<String, Visit> visits, ListState.Descriptor<V> list, V element) {
          visits.<String>process("count", (_, context) -> {
            context.getState(list).add(element);
            context.emit("" + context.getState(list).size());
          }, Codecs.STRING).sinkTo("out", Format.TEXT::toMessage);
        }
      }
      """;

  @TempDir private static Path directory;

  @BeforeAll
  static void buildJar() throws IOException {
    PipelineJars.buildJar(directory.resolve("stages"), "Stages", SOURCE);
  }

  /** The outcome lists the deploy's result, the next count, and the same for the rollback. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          none, parameter,         ok 2 ok 3
          none, stateless stage,   ok 2 ok 3
          none, keyed stage,       ok 2 loss 3
          none, keyed branch,      ok 2 loss 3
          none, combine,           ok 2 loss 3
          none, input topic,       ok 2 loss 3
          none, output topic,      ok 2 ok 3
          none, TTL,               ok 2 loss 3
          none, state name,        loss 1 loss 2
          none, state type,        refused
          none, new chain,         refused
          none, other input,       refused
          none, JSON,              refused
          none, rare name,         key-change 2 key-change 3
          none, rare number,       key-change 2 key-change 3
          none, lower case,        key-change 1 key-change 2
          JSON, JSON parameter,    ok 2 ok 3
          JSON, JSON rare name,    key-change 2 key-change 3
          JSON, JSON rare number,  key-change 2 key-change 3
          JSON, JSON lower case,   key-change 1 key-change 2
          """)
  void keepsDocumentedDataOrRefuses(String before, String after, String expectedOutcome)
      throws IOException {
    try (var task = new DeployedTask(directory, createSource(before))) {
      assertThat(task.sendText(0, "Ann")).isEqualTo("1");
      String result = task.deployVersion(createSource(after));
      String outcome =
          result.equals("refused")
              ? result
              : String.join(
                  " ",
                  result,
                  task.sendText(0, "Ann"),
                  task.deployVersion(createSource(before)),
                  task.sendText(0, "Ann"));
      assertThat(outcome).isEqualTo(expectedOutcome);
    }
  }

  private static PipelineSource createSource(String change) {
    return new PipelineSource(
        directory.resolve("stages.jar"), "stages", Map.of("change", change), true);
  }
}
