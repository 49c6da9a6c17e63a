package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateSchemasTest {
  private interface Before {
    record Total(int count) {}
  }

  private interface After {
    record Total(String label, int count) {}
  }

  @ParameterizedTest(name = "version {0}")
  @ValueSource(ints = {1, 127, 128, 256})
  void readsAValueOfAnEarlierVersionAfterARestart(int version) {
    var schemas = new StateSchemas(Map.of());
    schemas.setLayout(createLayout(version));
    byte[] stored =
        schemas
            .addTag("total", Codecs.ofRecord(Before.Total.class))
            .toByteArray(new Before.Total(7));

    var restored = new StateSchemas(schemas.takeSnapshot());
    restored.setLayout(createLayout(version + 256));
    Codec<After.Total> codec = restored.addTag("total", Codecs.ofRecord(After.Total.class));
    assertThat(codec.fromByteArray(stored)).isEqualTo(new After.Total("", 7));
    var current = new After.Total("label", 8);
    assertThat(codec.fromByteArray(codec.toByteArray(current))).isEqualTo(current);
  }

  @Test
  void resetsARestoredFieldOfAnUndeclaredStateAlsoAfterAMerge() {
    Codec<After.Total> codec = Codecs.ofRecord(After.Total.class);
    var total = new After.Total("label", 7);
    var active = new StateSchemas(Map.of());
    byte[] beforeRollback = active.addTag("total", codec).toByteArray(total);
    var idle = new StateSchemas(active.takeSnapshot());
    active.setLayout(createLayout(2));
    active.addTag("total", Codecs.ofRecord(Before.Total.class));
    idle.setLayout(createLayout(3));
    byte[] afterRollback = idle.addTag("total", codec).toByteArray(total);

    var merged =
        new StateSchemas(
            Map.of(
                "total",
                active.takeSnapshot().get("total").mergeWith(idle.takeSnapshot().get("total"))));
    merged.setLayout(createLayout(3));
    Codec<After.Total> stored = merged.addTag("total", codec);

    assertThat(stored.fromByteArray(beforeRollback)).isEqualTo(new After.Total("", 7));
    assertThat(stored.fromByteArray(afterRollback)).isEqualTo(total);
  }

  private static Layout createLayout(int version) {
    return new Layout(version, List.of(), List.of(), List.of());
  }
}
