package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.User;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ApiRightsTest {
  @Test
  @ExpectedToFail(
      value = "The consume right covers all groups, and their deletion",
      withExceptions = AssertionError.class)
  void deniesAConsumerTheDeletionOfArbitraryGroups() {
    var user = new User("consumer", Set.of(Right.CONSUME), Secrets.createSecret());
    assertThat(ApiRights.isAllowed(ApiKeys.DELETE_GROUPS, user)).isFalse();
  }
}
