package dev.ebb.worker.topic;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.List;

/** Dead letters that an operator sends back to the task that wrote them. */
public record RedriveBatch(List<Message> deadLetters) implements SourcePayload {
  @Override
  public Bytes records() {
    return Bytes.EMPTY;
  }
}
