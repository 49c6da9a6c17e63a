package dev.ebb.admin.topics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.gateway.rpc.JsonLines;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LineBudgetTest {
  private static final byte[] BODY =
      "1\n".repeat(JsonLines.MAX_RECORD_COUNT).getBytes(StandardCharsets.UTF_8);

  private final LineBudget budget = new LineBudget();

  @Test
  void refusesAFifthBodyOfShortLinesUntilTheOthersHaveEnded() {
    assertThatThrownBy(() -> holdBodies(5)).hasMessageContaining("too many lines");

    assertThat(holdBodies(4)).isEqualTo(4);
  }

  private int holdBodies(int count) {
    return count == 0 ? 0 : budget.runReserved(BODY, () -> 1 + holdBodies(count - 1));
  }
}
