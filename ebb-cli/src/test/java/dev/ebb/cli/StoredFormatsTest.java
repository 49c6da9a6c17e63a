package dev.ebb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.ebb.api.codec.Schema;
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

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input =
        StoredFormatsTest.class.getResourceAsStream("/stored-formats/" + name)) {
      return Objects.requireNonNull(input, name).readAllBytes();
    }
  }
}
