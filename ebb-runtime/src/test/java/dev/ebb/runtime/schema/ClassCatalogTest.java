package dev.ebb.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.runtime.schema.ClassCatalog.Shape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClassCatalogTest {
  private static final Shape WIDE = new Shape(List.of("count", "sum"), Map.of());
  private static final Shape NARROW = new Shape(List.of("count"), Map.of());
  private static final Map<String, Shape> WITH_SUM = Map.of("Total", WIDE);
  private static final Map<String, Shape> WITHOUT_SUM = Map.of("Total", NARROW);

  @Test
  void findsTheVersionThatRemovedARestoredField() {
    assertThat(addVersions(List.of(WITHOUT_SUM, WITH_SUM)).findRestoredFields()).isEmpty();
    ClassCatalog catalog = addVersions(List.of(WITH_SUM, Map.of(), WITHOUT_SUM, WITH_SUM));

    assertThat(catalog.findRestoredFields()).isEqualTo(Map.of("Total", Map.of("sum", 3)));
    assertThat(catalog.withoutRestoredFields().findRestoredFields()).isEmpty();
  }

  @Test
  void keepsTheFieldsOfAClassThatWasAbsent() {
    assertThat(addVersions(List.of(WITH_SUM, Map.of(), WITH_SUM)).findRestoredFields()).isEmpty();
  }

  @Test
  void keepsTheFieldsOfARenamedClassWhoseNameWasReused() {
    var renamed = Map.of("OldTotal", WIDE, "Total", new Shape(List.of("mean"), Map.of()));

    ClassCatalog catalog = addVersions(List.of(WITH_SUM, renamed, WITH_SUM, renamed, WITH_SUM));

    assertThat(catalog.findRestoredFields()).isEmpty();
  }

  @Test
  void followsANestedClassThroughRenames() {
    ClassCatalog catalog =
        addVersions(
            List.of(
                Map.of("Pair", createPair("A", "A"), "A", WIDE),
                Map.of("Pair", createPair("B", "B"), "B", NARROW),
                Map.of("Pair", createPair("C", "C"), "C", WIDE)));

    assertThat(catalog.findRestoredFields()).isEqualTo(Map.of("C", Map.of("sum", 2)));
    assertThat(catalog.ambiguousFields()).isEmpty();
  }

  @Test
  void reportsAFieldThatOnlyOneUseOfItsClassHasLost() {
    var same = Map.of("Pair", createPair("A", "A"), "A", WIDE);
    var mixed = Map.of("Pair", createPair("A", "B"), "A", WIDE, "B", NARROW);

    assertThat(addVersions(List.of(same, mixed, same)).ambiguousFields())
        .singleElement()
        .asString()
        .contains("class A reads the values of [A, B], and field 'sum'");
    assertThat(addVersions(List.of(mixed, same)).ambiguousFields()).isEmpty();
  }

  private static Shape createPair(String firstClass, String secondClass) {
    return new Shape(
        List.of("first", "second"), Map.of("first", firstClass, "second", secondClass));
  }

  private static ClassCatalog addVersions(List<Map<String, Shape>> jars) {
    ClassCatalog catalog = ClassCatalog.EMPTY;
    for (int index = 0; index < jars.size(); index++) {
      byte[] stored =
          ClassCatalog.CODEC.toByteArray(catalog.addVersion(index + 1, jars.get(index)));
      catalog = ClassCatalog.CODEC.fromByteArray(stored);
    }
    return catalog;
  }
}
