package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.security.Right;
import dev.ebb.cluster.security.Secrets;
import dev.ebb.cluster.security.User;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ApiRightsTest {
  @Test
  void deniesAConsumerTheDeletionOfArbitraryGroups() {
    var user = new User("consumer", Set.of(Right.CONSUME), Secrets.createSecret());
    assertThat(ApiRights.isAllowed(ApiKeys.DELETE_GROUPS, user)).isFalse();
  }

  @Test
  void allowsAnAdministratorToDeleteGroups() {
    var user = new User("operator", Set.of(Right.ADMINISTER), Secrets.createSecret());

    assertThat(ApiRights.isAllowed(ApiKeys.DELETE_GROUPS, user)).isTrue();
  }

  @Test
  void allowsAProducerToCheckItsTopicByCreatingIt() {
    var user = new User("producer", Set.of(Right.PRODUCE), Secrets.createSecret());

    assertThat(ApiRights.isAllowed(ApiKeys.CREATE_TOPICS, user)).isTrue();
  }
}
