package dev.ebb.admin.topics;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.gateway.rpc.TopicReader;
import dev.ebb.runtime.call.UserCode;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds why a pipeline has rejected records, if it writes them to a topic with the header "error".
 */
final class OutputErrors {
  static final String PATH = "/output-errors";

  private static final int MAX_SAMPLE_COUNT = 16;
  private static final int MAX_ERRORS_PER_TOPIC = 3;
  private static final int MAX_TEXT_LENGTH = 1000;

  /** The header of a record that is the last of its partition. */
  record Example(String topic, long timeMs, String error) {}

  private OutputErrors() {}

  /** Returns each topic's latest distinct errors. */
  static List<Example> findExamples(TopicClient client) {
    return client.getLayout().topics().stream()
        .filter(topic -> !topic.isInput() && !topic.getName().equals(Pipeline.DEAD_LETTER_TOPIC))
        .flatMap(
            topic ->
                selectExamples(
                    topic.getName(),
                    TopicReader.sampleLastRecords(client, topic, MAX_SAMPLE_COUNT)))
        .toList();
  }

  private static Stream<Example> selectExamples(String topic, List<Message> messages) {
    var seenErrors = new HashSet<String>();
    return messages.stream()
        .sorted(Comparator.comparingLong(Message::timestampMs).reversed())
        .flatMap(
            message ->
                message.headers().stream()
                    .filter(header -> header.name().equals("error"))
                    .flatMap(header -> Stream.ofNullable(header.value()))
                    .map(
                        value ->
                            new Example(
                                topic,
                                message.timestampMs(),
                                UserCode.truncateText(
                                    new String(value.toByteArray(), StandardCharsets.UTF_8),
                                    MAX_TEXT_LENGTH))))
        .filter(example -> seenErrors.add(example.error))
        .limit(MAX_ERRORS_PER_TOPIC);
  }
}
