package dev.ebb.sql.plan;

/** How the records of a topic change a table. */
public enum TopicFormat {
  JSON,
  UPSERT_JSON,
  DEBEZIUM_JSON
}
