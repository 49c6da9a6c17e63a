package dev.ebb.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.deploy.PipelineSource;
import dev.ebb.process.PipelineJars;
import dev.ebb.runtime.schema.Change;
import dev.ebb.testkit.TypeChangesIT.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The rows of {@link TypeChangesIT}, for the values that Ebb itself holds during a deploy. */
class BufferedTypeChangesIT {
  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import java.time.Duration;
      import org.jspecify.annotations.Nullable;

      public class Types implements PipelineDefinition {
        %s
        record Outer(Item item) {}
        static final Item ITEM = new Item(%s);
        %s

        public String getName() { return "types"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          String variant = parameters.getString("variant").orElseThrow();
          if (variant.contains("nested")) {
            addStages(pipeline, createCodec(variant, Outer.class), new Outer(ITEM));
          } else {
            addStages(pipeline, createCodec(variant, Item.class), ITEM);
          }
        }

        static <T> void addStages(Pipeline pipeline, Codec<T> codec, T item) {
          pipeline.readFrom("handoff").map("handoff", _ -> item, codec)
              .startNewChain().sinkTo("handoff-out", Types::format);
          pipeline.readFrom("combine").map("create", _ -> item, codec)
              .combine("combine", _ -> 0, (first, _) -> first, Duration.ofMinutes(1))
              .sinkTo("combine-out", Types::format);
          pipeline.readFrom("window").map("parse", message -> Format.TEXT.readValue(message).equals("put") ? 0L : 60_000L, Codecs.LONG)
              .trackEventTime("time", timeMs -> timeMs, Duration.ZERO, Duration.ofDays(1))
              .keyBy(_ -> 0, KeyType.INT).window(Windows.tumbling(Duration.ofSeconds(10)), timeMs -> timeMs)
              .aggregate("window", _ -> item, (first, _) -> first, codec)
              .sinkTo("window-out", result -> format(result.value()));
          var table = pipeline.readFrom("table").keyBy(_ -> 0, KeyType.INT).toTable("table", _ -> item, codec);
          pipeline.readFrom("lookup")
              .<java.util.Map<Integer, T>, String>lookUp("lookup", table, (_, rows, context) -> context.emit("" + rows.get(0)), Codecs.STRING)
              .sinkTo("table-out", Types::format);
        }

        static Message format(Object value) {
          return Format.TEXT.toMessage(value.toString().replaceAll("Outer.item=|Item|[\\\\[\\\\]]", ""));
        }
      }
      """;
  private static final List<String> HOLDERS =
      List.of("handoff", "combine", "window", "table", "table update");

  @TempDir private Path directory;

  @ParameterizedTest
  @MethodSource("dev.ebb.testkit.TypeChangesIT#listRows")
  void keepsDocumentedDataOrRefuses(Row row) throws IOException {
    for (var version : Map.of("before", row.before(), "after", row.after()).entrySet()) {
      PipelineJars.buildJar(
          directory.resolve(version.getKey()), "Types", version.getValue().fillSource(SOURCE));
    }
    var expected = new TreeMap<String, String>();
    var actual = new TreeMap<String, String>();
    for (String codec : List.of("derived", "json")) {
      for (String depth : List.of("top", "nested")) {
        String variant = codec + " " + depth;
        runVersions(variant)
            .forEach(
                (holder, outcome) -> {
                  expected.put(variant + " " + holder, adaptOutcome(row.value(), holder));
                  actual.put(variant + " " + holder, outcome);
                });
      }
    }
    assertThat(actual).containsAllEntriesOf(expected);
  }

  private static String adaptOutcome(String stateOutcome, String holder) {
    return switch (holder) {
      // A combine decodes its records in every version, so the rollback comes too late.
      case "combine" -> stateOutcome.replaceAll("(dead letter: \\w+: ).*", "$1dead letter");
      case "table update" -> stateOutcome.replace("dead letter", "dead letter; null");
      default -> stateOutcome;
    };
  }

  /** Returns each holder's outcome. A value can leave only once, so each read has its own run. */
  private Map<String, String> runVersions(String variant) throws IOException {
    try (var versions = new LoadedVersions(directory, createSource("before", variant))) {
      PipelineSource.Draft upgrade = versions.draftVersion(createSource("after", variant));
      versions.loadDraft(upgrade);
      PipelineSource.Draft rollback = versions.draftVersion(createSource("before", variant));
      versions.loadDraft(rollback);
      var outcomes = new TreeMap<String, String>();
      for (String holder : HOLDERS) {
        String result = describeResult(upgrade, holder);
        outcomes.put(
            holder,
            result.equals("refused")
                ? result
                : String.join(
                    ": ",
                    result,
                    readValue(versions, holder, 2),
                    describeResult(rollback, holder),
                    readValue(versions, holder, 3)));
      }
      return outcomes;
    }
  }

  /** Leaves out the changes of the other holders, each of which must be checked by itself. */
  private static String describeResult(PipelineSource.Draft draft, String holder) {
    String subject = "stage '" + holder.split(" ", 2)[0] + "'";
    List<Change> changes =
        draft.changes().stream()
            .filter(
                change ->
                    change.description().contains(subject)
                        || !change.description().contains("stage '"))
            .toList();
    return LoadedVersions.describeResult(changes);
  }

  private static String readValue(LoadedVersions versions, String holder, int lastVersion) {
    var tasks = new ChainTasks(versions);
    tasks.sendText(holder.split(" ", 2)[0], "put");
    if (holder.equals("table")) {
      tasks.deliverHandoffs();
    }
    for (int version = 2; version <= lastVersion; version++) {
      tasks.upgradeTasks(version);
    }
    tasks.deliverHandoffs();
    tasks.advanceTime(Duration.ofMinutes(1).toMillis());
    if (holder.equals("window")) {
      tasks.sendText("window", "close");
    } else if (holder.startsWith("table")) {
      tasks.sendText("lookup", "");
    }
    return tasks.takeOutputs();
  }

  private PipelineSource createSource(String name, String variant) {
    return new PipelineSource(
        directory.resolve(name + ".jar"), "types", Map.of("variant", variant), true);
  }
}
