package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.deploy.compat.FormUpgrade;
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
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "private int hidden; | cannot be restored",
        "public java.util.Collection<String> tags; | declare a List or a Set",
        "public Iterable<String> tags; | cannot be restored",
        "@JsonFormat(pattern = \"yyyy-MM-dd HH\") public java.time.LocalDateTime time; | cannot be"
            + " restored",
        "@JsonIgnore Runnable action; | action",
        "@JsonInclude(JsonInclude.Include.NON_NULL) public String unit = \"kg\"; | cannot be"
            + " restored",
        "static Object encode(Format<Key> format) { return"
            + " java.util.Optional.<Key>empty().map(format::toByteArray); } | toByteArray",
        "static void encode(Format<Key> format) { format.encode(null, new Encoder()); } | encode",
        "static byte[] encode(Format<Key> format) { return Codecs.ofMap(Codecs.INT,"
            + " format).toByteArray(null); } | toByteArray",
        "static abstract class Own implements Codec<Key> { byte[] copy() { return"
            + " toByteArray(null); } } | toByteArray",
        "static byte[] encode(Format<Key> format) { return format.toByteArray(null); } |"
            + " toByteArray"
      })
  void leavesVersionToOperatorIfItsMeaningCouldChange(String keyMember, String reason)
      throws IOException {
    Command.ProposeFormUpgrade proposal = draftProposal(keyMember);

    assertThat(proposal.successor()).isNull();
    assertThat(proposal.obstacle()).contains("version 1", "ebb deploy", reason);
  }

  @Test
  void upgradesVersionThatEncodesOnlyWithBinaryCodecs() throws IOException {
    String members =
        """
        static final Codec<Total> CODEC = Codecs.ofRecord(Total.class);
        static Total copy() { return CODEC.fromByteArray(Codecs.INT.toByteArray(0)); }
        """;

    assertThat(draftProposal(members).obstacle()).isNull();
  }

  @Test
  void acceptsDeployThatMakesOmittedFieldTransient() throws IOException {
    Deployment legacy = deployLegacyVersion("private int hash;");

    assertThat(listSeverities(legacy, createSource("private int hash;", "int sum", JSON_CODEC)))
        .containsExactly(Change.Severity.REKEYING);
    assertThat(
            listSeverities(
                legacy,
                createSource(
                    "@dev.ebb.api.codec.Discardable private transient int hash;",
                    "int sum",
                    JSON_CODEC)))
        .isEmpty();
  }

  @Test
  void acceptsDeployThatDeclaresCollectionAsSet() throws IOException {
    Deployment legacy = deployLegacyVersion("public java.util.Collection<String> tags;");

    assertThat(
            listSeverities(
                legacy, createSource("public java.util.Set<String> tags;", "int sum", JSON_CODEC)))
        .isEmpty();
  }

  @Test
  void leavesKeyThatJsonAltersOnlySometimesToTheTasks() throws IOException {
    assertThat(draftProposal(NON_EMPTY_FIELD).obstacle()).isNull();
  }

  @Test
  void reportsKeyWhoseAnnotationsChange() throws IOException {
    Deployment upgraded = draftProposal(NON_EMPTY_FIELD).successor();

    assertThat(listSeverities(upgraded, createSource("public String unit;", "int sum", JSON_CODEC)))
        .contains(Change.Severity.REKEYING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsFieldThatJacksonNoLongerReads(boolean rejectsSamples) throws IOException {
    if (rejectsSamples) {
      validation = "Total { if (Totals.TOTAL != null) throw new IllegalArgumentException(); }";
    }
    Deployment upgraded = draftProposal("").successor();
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
    Deployment upgraded = draftProposal("").successor();

    assertThat(upgraded.hasLegacyForm()).isFalse();
    assertThat(listSeverities(upgraded, createSource("", "int sum", JSON_CODEC))).isEmpty();
    assertThat(
            listSeverities(upgraded, createSource("", "@JsonProperty(\"s\") int sum", JSON_CODEC)))
        .containsOnly(Change.Severity.LOSSY);
    assertThat(
            listSeverities(upgraded, createSource("", "int sum", "Codecs.ofRecord(Total.class)")))
        .contains(Change.Severity.INCOMPATIBLE);
  }

  private Command.ProposeFormUpgrade draftProposal(String keyMember) throws IOException {
    var loader = new JarLoader(store.objects(), directory.resolve("scratch"), 1);
    return FormUpgrade.draftProposal(deployLegacyVersion(keyMember), store, loader);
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
