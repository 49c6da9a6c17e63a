package dev.ebb.gateway.kafka;

import dev.ebb.gateway.batch.BatchHeader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;

/**
 * What a connection needs to know of a request's body.
 *
 * @param hasResponse false for a Produce request with {@code acks=0}
 */
record RequestContent(boolean hasResponse, long recordCount, int maxBatchBytes) {
  static final RequestContent NO_RECORDS = new RequestContent(true, 0, 0);

  static RequestContent of(ProduceRequestData request) {
    long recordCount = 0;
    int maxBatchBytes = 0;
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        if (partition.records() != null) {
          recordCount += BatchHeader.peekRecordCount(partition.records());
          maxBatchBytes = Math.max(maxBatchBytes, partition.records().sizeInBytes());
        }
      }
    }
    return new RequestContent(request.acks() != 0, recordCount, maxBatchBytes);
  }
}
