package dev.ebb.json;

import static dev.ebb.json.JsonTexts.storeAndRead;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Format;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.json.JsonTexts.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.DefaultTyping;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.BasicPolymorphicTypeValidator;

/** Only release 0.1.0 has stored the type IDs of a mapper with default typing. */
@ExtendWith(InLegacyForm.class)
class DefaultTypingTest {
  record Labels(Map<String, String> values, Set<String> names) {}

  record UntypedList(List<Object> values) {}

  @ParameterizedTest
  @EnumSource
  void readsStoredContainers(Writer writer) {
    var labels = new Labels(new HashMap<>(Map.of("a", "1")), new HashSet<>(Set.of("b")));

    assertThat(storeAndRead(createFormat(Labels.class), labels, writer)).isEqualTo(labels);
  }

  @Test
  void readsUntypedListOfFirstRelease() {
    var list = new UntypedList(new ArrayList<>(List.of("a")));

    for (Writer writer : Writer.values()) {
      assertThat(
              LegacyForm.decodeAfterFirstRelease(
                  () -> storeAndRead(createFormat(UntypedList.class), list, writer)))
          .isEqualTo(list);
    }
  }

  @Test
  void keepsListThatResemblesTypeIdInOtherTasks() {
    var list = new UntypedList(List.of(ArrayList.class.getName(), List.of("a")));

    assertThat(storeAndRead(createFormat(UntypedList.class), list)).isEqualTo(list);
  }

  private static <T> Format<T> createFormat(Class<T> type) {
    var validator = BasicPolymorphicTypeValidator.builder().allowIfSubType("java.util.").build();
    return Json.createFormat(
        type,
        JsonMapper.builder().activateDefaultTyping(validator, DefaultTyping.NON_FINAL).build());
  }
}
