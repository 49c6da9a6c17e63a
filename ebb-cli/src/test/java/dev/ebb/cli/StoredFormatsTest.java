package dev.ebb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.metadata.ClassHistory;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares today's decoders with the resources in stored-formats, which earlier releases wrote. */
class StoredFormatsTest {
  @Test
  void readsHistoriesThatWereStoredAsRemovedStates() throws IOException {
    Layout layout = Deployment.CODEC.fromByteArray(readResource("deployment-1.bin")).layout();

    assertThat(layout.classHistory())
        .isEqualTo(new ClassHistory("abc", true, Map.of("Order", Map.of("price", 2))));
    assertThat(layout.stages().getFirst().states()).isEmpty();
    Layout.StageDescriptor stage = layout.stages().getLast();
    assertThat(stage.earlierKeys()).containsExactly(Schema.Scalar.BYTES);
    assertThat(stage.copyVersions()).isEqualTo(Map.of(1, 3));
    assertThat(stage.states())
        .extracting(
            StateDescriptor::name, StateDescriptor::earlierKeys, StateDescriptor::isUnattributed)
        .containsExactly(
            tuple("map state 'seen'", List.of(Schema.Scalar.SHORT), false),
            tuple("value state 'total'", List.of(), true));
  }

  /** Fails if a new component lacks {@code @Since}, or if a new variant is not the last. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "dev.ebb.backup.BackupIndex",
        "dev.ebb.cluster.metadata.ClusterSeed",
        "dev.ebb.coordinator.state.ClusterState$Snapshot",
        "dev.ebb.coordinator.timeline.Page",
        "dev.ebb.worker.ownership.Manifest"
      })
  void readsEveryValueOfThirdRelease(Class<?> type) throws IOException {
    Map<String, Schema> schemas =
        Codecs.ofMap(Codecs.STRING, Codecs.ofSealed(Schema.class))
            .fromByteArray(readResource("schemas-V3.bin"));

    assertReadable(
        type.getSimpleName(),
        Objects.requireNonNull(schemas.get(type.getSimpleName())),
        new RevisionCodec<>(type, Revision.V3).getSchema());
  }

  private static void assertReadable(String path, Schema written, Schema read) {
    assertThat(read).as(path).hasSameClassAs(written);
    if (written instanceof Schema.Scalar) {
      assertThat(read).as(path).isEqualTo(written);
    }
    List<Member> writtenParts = listParts(written);
    List<Member> readParts = listParts(read);
    List<String> readNames = readParts.stream().map(Member::name).toList();
    int maxCount = written instanceof Schema.UnionOf ? Integer.MAX_VALUE : writtenParts.size();
    assertThat(readNames).as(path).hasSizeBetween(writtenParts.size(), maxCount);
    for (int index = 0; index < writtenParts.size(); index++) {
      Member part = writtenParts.get(index);
      String partPath = path + "." + part.name();
      // A part may be renamed, but not moved.
      assertThat(readNames.indexOf(part.name())).as("the index of %s", partPath).isIn(index, -1);
      assertReadable(partPath, part.schema(), readParts.get(index).schema());
    }
  }

  private static List<Member> listParts(Schema schema) {
    return switch (schema) {
      case Schema.RecordOf(_, var fields) ->
          fields.stream().filter(StoredFormatsTest::takesBytes).toList();
      case Schema.UnionOf(_, var variants) -> variants;
      case Schema.NullableOf(var value) -> List.of(new Member("value", value));
      case Schema.ListOf(var element) -> List.of(new Member("element", element));
      case Schema.MapOf(var key, var value) ->
          List.of(new Member("key", key), new Member("value", value));
      default -> List.of();
    };
  }

  private static boolean takesBytes(Member field) {
    return !(field.schema() instanceof Schema.RecordOf(_, var fields) && fields.isEmpty());
  }

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input =
        StoredFormatsTest.class.getResourceAsStream("/stored-formats/" + name)) {
      return Objects.requireNonNull(input, name).readAllBytes();
    }
  }
}
