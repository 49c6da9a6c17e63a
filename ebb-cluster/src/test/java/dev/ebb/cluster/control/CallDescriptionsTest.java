package dev.ebb.cluster.control;

import static dev.ebb.cluster.control.CallDescriptions.redactUserData;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallDescriptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "secret", "o' secret", "a'\nsecret", "$1 with key 'secret'"})
  void removesAnyKeyAndKeepsTheReason(String key) {
    assertThat(redactUserData("stage 'match' with key '" + key + "' exceeded the record timeout"))
        .isEqualTo("stage 'match' with key (hidden) exceeded the record timeout");
  }

  @Test
  void removesTheMessageOfAnErrorAndKeepsItsStack() {
    assertThat(redactUserData("on node-1, it threw a.BadError: secret\nvalue\n    at a.B.c(B:1)"))
        .isEqualTo("on node-1, it threw a.BadError\n    at a.B.c(B:1)");
  }

  @Test
  void removesBothKeysOfAChangedKey() {
    assertThat(
            redactUserData("stage 'a' gets the key 'new' where release 0.1.0 had 'old'. To keep"))
        .isEqualTo("stage 'a' gets the key (hidden). To keep");
  }
}
