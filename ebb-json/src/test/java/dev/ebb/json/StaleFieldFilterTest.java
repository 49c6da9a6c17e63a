package dev.ebb.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ebb.api.Format;
import dev.ebb.api.codec.StaleFields;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

@ExtendWith(InLegacyForm.class)
class StaleFieldFilterTest {
  sealed interface Tree {}

  record Leaf(int id, long hitCount) implements Tree {}

  record Branch(long hitCount, List<Tree> children) implements Tree {}

  record Annotated(@JsonProperty("first") int renamed, @JsonProperty("second") int added) {}

  static final class Bean {
    public int id;
    public int limit = 10;
  }

  @Test
  void skipsAFieldOfOneSubtypeAtAnyDepth() {
    Format<Tree> format = Json.createUnionFormat(Tree.class, "type", null);
    var tree = new Branch(1, List.of(new Branch(2, List.of(new Leaf(3, 4)))));

    assertThat(copyWithoutFields(format, tree, Leaf.class, "hitCount"))
        .isEqualTo(new Branch(1, List.of(new Branch(2, List.of(new Leaf(3, 0))))));
    assertThat(format.fromByteArray(format.toByteArray(tree))).isEqualTo(tree);
  }

  @Test
  void followsANamingStrategy() {
    var mapper =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    Format<Leaf> format = Json.createFormat(Leaf.class, mapper);

    assertThat(copyWithoutFields(format, new Leaf(1, 2), Leaf.class, "hitCount"))
        .isEqualTo(new Leaf(1, 0));
  }

  @Test
  void keepsAFieldWhoseJsonNameWasNeverRemoved() {
    Format<Annotated> format = Json.createFormat(Annotated.class);

    assertThat(
            copyWithoutFields(
                format, new Annotated(1, 2), Annotated.class, "renamed", "added", "second"))
        .isEqualTo(new Annotated(1, 0));
  }

  @Test
  void givesABeanFieldItsInitialValue() {
    var bean = new Bean();
    bean.id = 1;
    bean.limit = 2;

    Bean copy = copyWithoutFields(Json.createFormat(Bean.class), bean, Bean.class, "limit");

    assertThat(List.of(copy.id, copy.limit)).containsExactly(1, 10);
  }

  private static <T> T copyWithoutFields(
      Format<T> format, T value, Class<?> owner, String... fieldNames) {
    byte[] stored = format.toByteArray(value);
    return new StaleFields(Map.of(owner.getName(), Set.of(fieldNames)))
        .callDecoder(() -> format.fromByteArray(stored));
  }
}
