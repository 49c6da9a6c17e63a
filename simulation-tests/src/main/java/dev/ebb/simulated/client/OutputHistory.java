package dev.ebb.simulated.client;

import static dev.ebb.simulated.cluster.Checks.require;

import dev.ebb.api.Message;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Every record that any reader has fetched from one partition. An offset must never change. */
final class OutputHistory {
  final TopicService.TopicDescriptor topic;
  final int partition;
  private final Consumer<Message> onNewMessage;
  private final List<Message> messages = new ArrayList<>();

  OutputHistory(TopicService.TopicDescriptor topic, int partition, Consumer<Message> onNewMessage) {
    this.topic = topic;
    this.partition = partition;
    this.onNewMessage = onNewMessage;
  }

  int getEndOffset() {
    return messages.size();
  }

  /** Adds fetched records, which start at or before {@link #getEndOffset}. */
  void addRecords(FetchResult.Records records) {
    int offset = Math.toIntExact(records.baseOffset());
    for (Message message : records.messages()) {
      if (offset == messages.size()) {
        messages.add(message);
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
