package dev.ebb.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.compat.FirstRelease;
import org.junit.jupiter.api.Test;

class FormatTest {
  private static final String UNPAIRED = "a\uD800";

  @Test
  void rejectsUnpairedSurrogateInValueKeyAndHeader() {
    String expected = "U+D800 at index 1";
    assertThatThrownBy(() -> Format.TEXT.toMessage(UNPAIRED)).hasMessageContaining(expected);
    assertThatThrownBy(() -> Format.TEXT.toMessage(UNPAIRED, "b")).hasMessageContaining(expected);
    assertThatThrownBy(() -> Format.TEXT.toMessage("b").withHeader("name", UNPAIRED))
        .hasMessageContaining(expected);
  }

  @Test
  void keepsSurrogatePair() {
    String text = "a?" + Character.toString(0x1F69A);
    assertThat(Format.TEXT.readValue(Format.TEXT.toMessage(text))).isEqualTo(text);
  }

  @Test
  void replacesUnpairedSurrogateAsTheFirstReleaseDid() {
    assertThat(FirstRelease.emulate(() -> Format.TEXT.toMessage(UNPAIRED, UNPAIRED)))
        .isEqualTo(Format.TEXT.toMessage("a?", "a?"));
  }
}
