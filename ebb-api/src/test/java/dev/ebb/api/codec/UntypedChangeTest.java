package dev.ebb.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads each {@code Old} class of an untyped value as the {@code New} class of the same suffix. */
class UntypedChangeTest {
  record OldOrder(int count, String name, int removed) {}

  record NewOrder(String name, long count) {}

  record OldName(int count) {}

  record NewName(int total) {}

  record OldNumber(long id) {}

  record NewNumber(double id) {}

  record OldMap(Map<Integer, String> names) {}

  record NewMap(Map<Long, String> names) {}

  record OldNested(Optional<Set<List<Integer>>> ids) {}

  record NewNested(Optional<Set<List<String>>> ids) {}

  record OldList(List<String> names) {}

  record NewList(Set<String> names) {}

  @Test
  void matchesReorderedAndWidenedFieldsByName() {
    assertThat(readAsNewClass(new OldOrder(3, "a", 4))).isEqualTo(new NewOrder("a", 3));
  }

  @Test
  void convertsValuesThatNewTypeHoldsExactly() {
    assertThat(readAsNewClass(new OldNumber(7))).isEqualTo(new NewNumber(7));
    assertThat(readAsNewClass(new OldList(List.of("a")))).isEqualTo(new NewList(Set.of("a")));
  }

  static Stream<Object> listLossyValues() {
    return Stream.of(
        new OldName(1),
        new OldNumber((1L << 53) + 1),
        new OldMap(Map.of(1, "a")),
        new OldNested(Optional.of(Set.of(List.of(1)))),
        new OldList(List.of("a", "a")));
  }

  @ParameterizedTest
  @MethodSource("listLossyValues")
  void refusesValueThatNewClassWouldChange(Object value) {
    assertThatThrownBy(() -> readAsNewClass(value))
        .isInstanceOf(DecodingException.class)
        .hasMessageContaining("field New");
  }

  private static Object readAsNewClass(Object value) {
    Codec<Object> codec = Codecs.ofFields(Object.class);
    String encoding = new String(codec.toByteArray(value), ISO_8859_1);
    return codec.fromByteArray(encoding.replace("$Old", "$New").getBytes(ISO_8859_1));
  }
}
