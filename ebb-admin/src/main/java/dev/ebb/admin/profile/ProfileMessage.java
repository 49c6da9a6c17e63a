package dev.ebb.admin.profile;

import dev.ebb.cluster.io.Protocol;
import java.util.List;

/** What an HTTP port and a worker say to each other: one request per connection. */
sealed interface ProfileMessage {
  Protocol<ProfileMessage> PROTOCOL = new Protocol<>("profile", 1, ProfileMessage.class);

  record Request(int seconds) implements ProfileMessage {}

  record Samples(List<StackSample> samples) implements ProfileMessage {}

  record Failure(String reason) implements ProfileMessage {}
}
