package dev.ebb.peers.flink;

import dev.ebb.peers.common.KafkaRecords;
import java.util.List;
import java.util.Optional;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetIdentifier;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacetProvider;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Names its topics, because a sink that pools its transactional ids must list their producers. */
record OutputSchema(List<String> topics)
    implements KafkaRecordSerializationSchema<ChainOperator.TopicMessage>,
        KafkaDatasetFacetProvider {
  @Override
  public ProducerRecord<byte[], byte[]> serialize(
      ChainOperator.TopicMessage output, KafkaSinkContext context, Long timestamp) {
    return KafkaRecords.toProducerRecord(output.topic(), output.message());
  }

  @Override
  public Optional<KafkaDatasetFacet> getKafkaDatasetFacet() {
    return Optional.of(
        new DefaultKafkaDatasetFacet(DefaultKafkaDatasetIdentifier.ofTopics(topics)));
  }
}
