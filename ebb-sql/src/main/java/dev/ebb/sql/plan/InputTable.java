package dev.ebb.sql.plan;

import java.util.List;

/**
 * A topic that a script reads, with all declared columns that are not computed.
 *
 * @param primaryKey the names of its columns. It is empty for {@link TopicFormat#JSON}.
 * @param requiredColumns the names of the columns that are NOT NULL
 */
public record InputTable(
    String topic,
    TopicFormat format,
    List<Column> columns,
    List<String> primaryKey,
    List<String> requiredColumns) {}
