package dev.ebb.runtime.jit;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandles;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class ClassCopiesTest {
  private final ClassCopies<IntSupplier> copies =
      new ClassCopies<>(MethodHandles.lookup(), IntSupplier.class, LengthTemplate.class);

  @Test
  void sharesOneCopyAmongTheCalleesOfAClass() {
    IntSupplier first = copies.createInstance("a", "a");
    IntSupplier second = copies.createInstance("bb", "bb");
    IntSupplier other = copies.createInstance(new StringBuilder(), new StringBuilder("ccc"));

    assertThat(second).hasSameClassAs(first).doesNotHaveSameClassAs(other);
    assertThat(new int[] {first.getAsInt(), second.getAsInt(), other.getAsInt()})
        .containsExactly(1, 2, 3);
  }
}
