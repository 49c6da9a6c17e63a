package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.CodecRules;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.ShardCounts;
import dev.ebb.runtime.schema.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodecRulesDeployTest {
  private static final String SOURCE =
      """
      import dev.ebb.api.*;
      import dev.ebb.api.codec.*;
      import java.util.*;

      public class Definition implements PipelineDefinition {
        record Series(Map<String, String> labels) {}
        static final Codec<Series> SERIES = Codecs.%s(Series.class);

        static String formatLabels() {
          var labels = new TreeMap<>(Map.of("cluster", "eu", "host", "a"));
          return Arrays.toString(Codecs.ofRecord(Series.class).toByteArray(new Series(labels)));
        }

        public String getName() { return "test"; }

        public void define(Pipeline pipeline, Parameters parameters) {
          pipeline.readFrom("in")
              .map("parse", message -> new Series(Map.of()), SERIES)
              .keyBy(series -> formatLabels(), KeyType.STRING)
              .<Long>process("count", (series, context) -> {}, Codecs.LONG);
        }
      }
      """;

  record Series(Map<String, String> labels) {}

  private static final Codec<Series> SERIES = Codecs.ofRecord(Series.class);

  @TempDir Path directory;

  @Test
  void keepsEncodingsOfEarlierVersionAtTheRaisedLevel() throws IOException {
    Deployment first = createSource("ofRecord").draftFirstVersion(ShardCounts.of(1)).deployment();
    Layout earlier = copyAtFourthLevel(first).layout();
    var series = new Series(new TreeMap<>(Map.of("cluster", "eu", "host", "a")));
    byte[] sorted = CodecRules.FOURTH_RELEASE.call(() -> SERIES.toByteArray(series));

    assertThat(earlier.callInForm(1, () -> SERIES.toByteArray(series))).isEqualTo(sorted);
    assertThat(first.layout().callInForm(1, () -> SERIES.toByteArray(series))).isNotEqualTo(sorted);
  }

  @Test
  void refusesValuesOnlyInVersionOfTheFifthLevel() throws IOException {
    Deployment first = createSource("ofRecord").draftFirstVersion(ShardCounts.of(1)).deployment();
    Layout earlier = copyAtFourthLevel(first).layout();
    Codec<TimeZone> codec = Codecs.ofFields(TimeZone.class);
    TimeZone zone = new SimpleTimeZone(1, "custom");

    assertThat(earlier.callInForm(1, () -> codec.toByteArray(zone))).isNotEmpty();
    assertThatThrownBy(() -> first.layout().callInForm(1, () -> codec.toByteArray(zone)))
        .hasMessageContaining("its id does not select its rules");
  }

  @Test
  void keepsSortingIfEarlierVersionHandsOffRecordMap() throws IOException {
    PipelineSource.Draft next = redeployAfterRaise("ofRecord");

    assertThat(next.deployment().layout().codecRules()).isEqualTo(CodecRules.SORTED_RECORD_MAPS);
    assertThat(listKeyChanges(next)).isEmpty();
  }

  @Test
  void comparesKeysIfDeploySelectsLatestRules() throws IOException {
    PipelineSource.Draft next = redeployAfterRaise("ofFields");

    assertThat(next.deployment().layout().codecRules()).isEqualTo(CodecRules.LATEST);
    assertThat(listKeyChanges(next)).hasSize(1);
  }

  private PipelineSource.Draft redeployAfterRaise(String codecFactory) throws IOException {
    PipelineSource source = createSource(codecFactory);
    PipelineSource.Draft first = source.draftFirstVersion(ShardCounts.of(1));
    return source.draftNextVersion(
        copyAtFourthLevel(first.deployment()),
        hash ->
            first.contents().stream()
                .filter(content -> ContentStore.computeHash(content).equals(hash))
                .findAny()
                .orElseThrow());
  }

  private static List<Change> listKeyChanges(PipelineSource.Draft draft) {
    return draft.changes().stream()
        .filter(change -> change.severity() == Change.Severity.REKEYING)
        .toList();
  }

  private static Deployment copyAtFourthLevel(Deployment deployment) {
    Layout layout = deployment.layout();
    Deployment unsampled =
        deployment.withLayout(
            layout.withLinks(
                layout.links().stream().map(CodecRulesDeployTest::removeSampleKeys).toList()));
    var codec = new RevisionCodec<>(Deployment.class, Revision.V4);
    return codec.fromByteArray(codec.toByteArray(unsampled));
  }

  /** They were selected with the latest rules, which release 0.4.0 does not have. */
  private static Layout.Link removeSampleKeys(Layout.Link link) {
    return new Layout.Link(
        link.name(),
        link.sourceChain(),
        link.targetChain(),
        link.sendsKey(),
        link.carriesIngress(),
        link.records(),
        Map.of(),
        link.isRemoved());
  }

  private PipelineSource createSource(String codecFactory) throws IOException {
    Path jar = TestJars.compileJar(directory, SOURCE.formatted(codecFactory));
    return new PipelineSource(jar, "test", Map.of(), /* isChainingEnabled= */ true);
  }
}
