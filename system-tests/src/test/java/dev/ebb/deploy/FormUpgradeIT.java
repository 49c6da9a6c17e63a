package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.process.PipelineJars;
import dev.ebb.runtime.schema.Change;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deploys that follow a version with the legacy form. */
class FormUpgradeIT {
  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import dev.ebb.api.state.*;
      import dev.ebb.json.Json;

      public class Totals implements PipelineDefinition {
        static class Key { public String name; %s }
        record Total(%s) { VALIDATION }
        static final ValueState.Descriptor<Total> TOTAL = new ValueState.Descriptor<>("total", %s, new Total(0));

        public String getName() { return "totals"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          Format<Key> format = Json.createFormat(Key.class);
          pipeline.readFrom("keys").map("parse", format::readValue, format)
              .keyBy(key -> key, KeyType.of(format, key -> key.name))
              .process("total", (_, context) -> context.getState(TOTAL).clear(), Format.TEXT)
              .sinkTo("totals", Format.TEXT::toMessage);
        }
      }
      """;
  private static final String NON_EMPTY_FIELD =
      "@JsonInclude(JsonInclude.Include.NON_EMPTY) public String unit;";
  private static final String JSON_CODEC = "Json.createFormat(Total.class)";

  @TempDir private Path directory;
  private ContentStore store;
  private int jarCount;

  /** The constructor of the state's class. */
  private String validation = "";

  @BeforeEach
  void createStore() {
    store = new ContentStore(new Simulation(0).getObjectStore());
  }

  @Test
  void reportsKeyWhoseAnnotationsChange() throws IOException {
    Deployment upgraded = deployMigratedVersion(NON_EMPTY_FIELD);

    assertThat(listSeverities(upgraded, createSource("public String unit;", "int sum", JSON_CODEC)))
        .contains(Change.Severity.REKEYING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsFieldThatJacksonNoLongerReads(boolean rejectsSamples) throws IOException {
    if (rejectsSamples) {
      validation = "Total { if (Totals.TOTAL != null) throw new IllegalArgumentException(); }";
    }
    Deployment upgraded = deployMigratedVersion("");
    PipelineSource aliased = createSource("", "@JsonAlias(\"sum\") int total", JSON_CODEC);
    Deployment renamed =
        aliased.draftNextVersion(upgraded, store::getContent).storeContents(store.objects());

    assertThat(listSeverities(upgraded, createSource("", "@JsonIgnore int sum", JSON_CODEC)))
        .containsOnly(Change.Severity.LOSSY);
    assertThat(listSeverities(upgraded, aliased)).isEmpty();
    assertThat(listSeverities(renamed, createSource("", "int total", JSON_CODEC)))
        .containsOnly(Change.Severity.LOSSY);
  }

  @Test
  void comparesFirstBinaryVersionInLegacyForm() throws IOException {
    assertThat(listSeverities(deployLegacyVersion(""), createSource("", "double sum", JSON_CODEC)))
        .contains(Change.Severity.INCOMPATIBLE);
  }

  @Test
  void keepsLegacyValuesReadableInLaterVersions() throws IOException {
    Deployment upgraded = deployMigratedVersion("");

    assertThat(upgraded.hasLegacyForm()).isFalse();
    assertThat(listSeverities(upgraded, createSource("", "int sum", JSON_CODEC))).isEmpty();
    assertThat(
            listSeverities(upgraded, createSource("", "@JsonProperty(\"s\") int sum", JSON_CODEC)))
        .containsOnly(Change.Severity.LOSSY);
    assertThat(
            listSeverities(upgraded, createSource("", "int sum", "Codecs.ofRecord(Total.class)")))
        .contains(Change.Severity.INCOMPATIBLE);
  }

  /** Returns the successor that the frozen engine gives a version with the legacy form. */
  private Deployment deployMigratedVersion(String keyMember) throws IOException {
    return createSource(keyMember, "int sum", JSON_CODEC)
        .draftNextVersion(deployLegacyVersion(keyMember), store::getContent)
        .storeContents(store.objects());
  }

  private Deployment deployLegacyVersion(String keyMember) throws IOException {
    PipelineSource source = createSource(keyMember, "int sum", JSON_CODEC);
    return LegacyForm.call(
            () -> Assertions.assertDoesNotThrow(() -> source.draftFirstVersion(ShardCounts.of(1))))
        .storeContents(store.objects());
  }

  private List<Change.Severity> listSeverities(Deployment current, PipelineSource next)
      throws IOException {
    return next.draftNextVersion(current, store::getContent).changes().stream()
        .map(Change::severity)
        .filter(severity -> severity != Change.Severity.COMPATIBLE)
        .toList();
  }

  private PipelineSource createSource(String keyMember, String totalField, String totalCodec)
      throws IOException {
    Path root = directory.resolve("version-" + ++jarCount);
    PipelineJars.buildJar(
        root,
        "Totals",
        SOURCE.formatted(keyMember, totalField, totalCodec).replace("VALIDATION", validation));
    return new PipelineSource(Path.of(root + ".jar"), "totals", Map.of(), true);
  }
}
