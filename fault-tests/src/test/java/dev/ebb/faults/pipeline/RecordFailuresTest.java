package dev.ebb.faults.pipeline;

import static dev.ebb.faults.pipeline.RecordFailures.FATAL_CALL_MARKER;
import static dev.ebb.faults.pipeline.RecordFailures.explainsExit;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFailuresTest {
  @ParameterizedTest
  @ValueSource(strings = {"exceeded the record timeout of 10 s", "java.lang.OutOfMemoryError"})
  void acceptsDocumentedErrorOnlyAfterFatalCall(String error) {
    assertThat(explainsExit(FATAL_CALL_MARKER + "1\n" + error)).isTrue();
    assertThat(explainsExit(error + "\n" + FATAL_CALL_MARKER + "1")).isFalse();
  }

  @Test
  void rejectsUnrelatedErrorAfterFatalCall() {
    assertThat(explainsExit(FATAL_CALL_MARKER + "1\njava.lang.NullPointerException")).isFalse();
  }
}
