package dev.ebb.simulated.client;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Message;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Every record that any reader has fetched from one partition. An offset must never change. */
final class OutputHistory {
  final TopicService.TopicDescriptor topic;
  final int partition;
  private final Consumer<Message> onNewMessage;
  private final NavigableMap<Long, Message> messages = new TreeMap<>();

  private int allowedJumpCount;

  OutputHistory(TopicService.TopicDescriptor topic, int partition, Consumer<Message> onNewMessage) {
    this.topic = topic;
    this.partition = partition;
    this.onNewMessage = onNewMessage;
  }

  void allowRestoreJump() {
    allowedJumpCount++;
  }

  void forEachRecord(BiConsumer<Long, Message> consumer) {
    messages.forEach(consumer);
  }

  long getEndOffset() {
    return messages.isEmpty() ? 0 : messages.lastKey() + 1;
  }

  /**
   * Adds fetched records, which start at or before {@link #getEndOffset}, or after the one jump of
   * each restore.
   */
  void addRecords(FetchResult.Records records) {
    long offset = records.baseOffset();
    for (Message message : records.messages()) {
      boolean isJump =
          allowedJumpCount > 0 && offset > getEndOffset() && Discontinuity.hasSkipped(offset);
      if (isJump) {
        allowedJumpCount--;
      }
      if (isJump || offset == getEndOffset()) {
        messages.put(offset, message);
        onNewMessage.accept(message);
      }
      require(
          message.equals(messages.get(offset)),
          "offset %d of %s-%d changed from %s to %s",
          offset,
          topic.name(),
          partition,
          messages.get(offset),
          message);
      offset++;
    }
  }
}
