package dev.ebb.worker.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClassHistoriesTest {
  private static final Map<String, Set<String>> WITH_SUM = Map.of("Total", Set.of("count", "sum"));
  private static final Map<String, Set<String>> WITHOUT_SUM = Map.of("Total", Set.of("count"));

  @Test
  void findsARestoredFieldOnlyForVersionsBeforeItsRemoval() {
    ClassHistories added =
        new ClassHistories(Map.of()).addVersion(1, WITHOUT_SUM).addVersion(2, WITH_SUM);
    ClassHistories restored = added.addVersion(3, WITHOUT_SUM).addVersion(4, WITH_SUM);

    assertThat(added.findStaleFields(1).namesByClass()).isEmpty();
    assertThat(restored.findStaleFields(2).namesByClass())
        .isEqualTo(Map.of("Total", Set.of("sum")));
    assertThat(restored.findStaleFields(4).namesByClass()).isEmpty();
  }

  @Test
  void keepsTheFieldsOfAClassThatWasAbsent() {
    ClassHistories histories =
        new ClassHistories(Map.of())
            .addVersion(1, WITH_SUM)
            .addVersion(2, Map.of())
            .addVersion(3, WITH_SUM);

    assertThat(histories.findStaleFields(1).namesByClass()).isEmpty();
  }

  @Test
  void keepsTheFieldsOfARenamedClassWhoseNameWasReused() {
    Map<String, Set<String>> renamed =
        Map.of("OldTotal", Set.of("count", "sum"), "Total", Set.of("mean"));
    ClassHistories histories =
        new ClassHistories(Map.of())
            .addVersion(1, WITH_SUM)
            .addVersion(2, renamed)
            .addVersion(3, WITH_SUM)
            .addVersion(4, renamed)
            .addVersion(5, WITH_SUM);

    assertThat(histories.findStaleFields(1).namesByClass()).isEmpty();
  }
}
