package dev.ebb.cli.deadletter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.admin.topics.DeadLetter;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.Limits;
import dev.ebb.runtime.operator.RedriveHeader;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadLetterClientTest {
  @Test
  void replaysTheLargestDeadLetter() {
    assertThat(createDeadLetter(31 << 20).isReplayable()).isTrue();
  }

  @Test
  void sendsALargeRecordWithoutOthers() {
    var remaining = new ArrayDeque<DeadLetter>();
    List.of(10, 100_000, Limits.MAX_BATCH_BYTES - 1000, 10)
        .forEach(sizeBytes -> remaining.add(createDeadLetter(sizeBytes)));

    assertThat(DeadLetterClient.takeBatch(remaining)).hasSize(2);
    assertThat(DeadLetterClient.takeBatch(remaining)).hasSize(1);
    assertThat(DeadLetterClient.takeBatch(remaining)).hasSize(1);
    assertThat(remaining).isEmpty();
  }

  private static DeadLetter createDeadLetter(int sizeBytes) {
    var header =
        new RedriveHeader(
            new RedriveHeader.Id(0, 0, 0, 0), "check", "in", null, null, 0, null, null);
    Message failed =
        new Message(null, Bytes.wrap(new byte[sizeBytes])).withHeader("stack", "x".repeat(2000));
    return new DeadLetter(0, 0, header.appendTo(failed));
  }
}
