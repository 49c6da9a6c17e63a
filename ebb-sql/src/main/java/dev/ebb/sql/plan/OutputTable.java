package dev.ebb.sql.plan;

import java.util.List;

/**
 * A topic that a statement writes.
 *
 * @param primaryKey the indexes of its columns. It is empty unless the format is {@link
 *     TopicFormat#UPSERT_JSON}.
 */
public record OutputTable(
    String topic, TopicFormat format, List<Column> columns, List<Integer> primaryKey) {
  /** Returns the topic that reports the rows for which an expression has failed. */
  public String getErrorTopic() {
    return topic + "-errors";
  }
}
