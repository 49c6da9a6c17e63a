package dev.ebb.gateway.kafka;

import dev.ebb.gateway.batch.BatchHeader;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.jspecify.annotations.Nullable;

/**
 * What a connection needs to know of a request's body.
 *
 * @param hasResponse false for a Produce request with {@code acks=0}
 * @param partition the partition of a request with exactly one batch, or else null
 */
record RequestContent(
    boolean hasResponse, long recordCount, int maxBatchBytes, @Nullable TopicPartition partition) {
  static final RequestContent NO_RECORDS = new RequestContent(true, 0, 0, null);

  static RequestContent of(ProduceRequestData request) {
    long recordCount = 0;
    int maxBatchBytes = 0;
    int batchCount = 0;
    TopicPartition onlyPartition = null;
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        if (partition.records() != null) {
          recordCount += BatchHeader.peekRecordCount(partition.records());
          maxBatchBytes = Math.max(maxBatchBytes, partition.records().sizeInBytes());
          onlyPartition =
              ++batchCount == 1 ? new TopicPartition(topic.name(), partition.index()) : null;
        }
      }
    }
    return new RequestContent(request.acks() != 0, recordCount, maxBatchBytes, onlyPartition);
  }
}
