package dev.ebb.cluster.catalog;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.io.VersionedCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an {@code ebb connect} command asks the cluster to copy.
 *
 * @param type {@link #KAFKA_SOURCE}, or the type of a sink
 * @param topic the pipeline's topic
 * @param target the Kafka topic of a source, or what tells a sink from the topic's other sinks
 * @param commandId a random number that identifies the command's process
 * @param isDetached false if the connector runs only while that process renews its lease
 * @param owner the user who has started it, or null if the cluster has no credentials
 */
public record ConnectorDefinition(
    String name,
    String type,
    String topic,
    String target,
    long commandId,
    boolean isDetached,
    @Nullable String owner,
    Options options,
    Settings settings) {
  public static final String KAFKA_SOURCE = "kafka-source";
  public static final String KAFKA_SINK = "kafka";
  public static final int MAX_BYTES = 400 << 10;
  public static final Codec<ConnectorDefinition> CODEC =
      new VersionedCodec<>("a connector's definition", 1, ConnectorDefinition.class);

  /**
   * The flags of the command.
   *
   * @param skippedIds the records that a sink skips if they are rejected, as {@code 3:17}
   */
  public record Options(
      boolean allowsLoss,
      boolean allowsDuplicates,
      @Nullable Long startTimeMs,
      List<String> skippedIds) {}

  /**
   * How workers reach the other system. It may hold credentials, so it stays in the coordinators'
   * Raft logs and in the workers' memory, and only while the connector runs.
   *
   * @param files by property, the content of a file whose path on the worker becomes its value
   * @param pluginHashes the content hashes of jars
   */
  public record Settings(
      Map<String, String> properties, Map<String, Bytes> files, List<String> pluginHashes) {
    public static final Settings NONE = new Settings(Map.of(), Map.of(), List.of());

    @Override
    public String toString() {
      return "Settings[hidden]";
    }
  }

  public boolean isSource() {
    return type.equals(KAFKA_SOURCE);
  }

  /** Returns whether both copy a Kafka topic of one name into one input topic. */
  public boolean isSourceOfSameTopics(ConnectorDefinition other) {
    return isSource()
        && other.isSource()
        && topic.equals(other.topic)
        && target.equals(other.target);
  }

  public ConnectorDefinition withOwner(@Nullable String newOwner) {
    return new ConnectorDefinition(
        name, type, topic, target, commandId, isDetached, newOwner, options, settings);
  }

  ConnectorDefinition withoutSettings() {
    return new ConnectorDefinition(
        name, type, topic, target, commandId, isDetached, owner, options, Settings.NONE);
  }

  ConnectorDefinition withSkippedIds(List<String> addedIds) {
    var newOptions =
        new Options(
            options.allowsLoss,
            options.allowsDuplicates,
            options.startTimeMs,
            Stream.concat(options.skippedIds.stream(), addedIds.stream()).distinct().toList());
    return new ConnectorDefinition(
        name, type, topic, target, commandId, isDetached, owner, newOptions, settings);
  }
}
