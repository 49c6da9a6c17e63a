package dev.ebb.gateway.kafka;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.batch.BatchRenumberer;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * The only client of a gateway in the same process. It blocks and never retries, and so gives the
 * JVM far less code to compile than a Kafka producer and consumer would.
 */
public final class LoopbackClient implements Closeable {
  private static final short PRODUCE_VERSION = 11;
  private static final short FETCH_VERSION = 12;
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private final Socket socket = new Socket();
  private final InetSocketAddress gatewayAddress;
  private final FetchRequestData fetchRequest = new FetchRequestData().setReplicaId(-1);
  private int nextSequence;

  /** Makes {@code gateway}, which must not serve yet, refuse all other clients. */
  public LoopbackClient(KafkaGateway gateway, Address address) throws IOException {
    gatewayAddress = new InetSocketAddress(address.host(), address.port());
    socket.setTcpNoDelay(true);
    socket.bind(new InetSocketAddress(address.host(), 0));
    gateway.restrictClients(socket.getLocalSocketAddress());
  }

  public void subscribe(String topic, int partitionCount) {
    List<FetchPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(
                index ->
                    new FetchPartition().setPartition(index).setPartitionMaxBytes(MAX_FETCH_BYTES))
            .toList();
    fetchRequest.topics().add(new FetchTopic().setTopic(topic).setPartitions(partitions));
  }

  /** Sends other producers' {@code batches} as its own, and returns the acknowledged records. */
  public int produceBatches(String topic, int partition, List<Bytes> batches) throws IOException {
    var renumberer = new BatchRenumberer(nextSequence);
    var requests = new ByteArrayOutputStream();
    var endSequences = new ArrayDeque<Integer>();
    int groupSize = Math.ceilDiv(batches.size(), Limits.MAX_REQUESTS_IN_FLIGHT_PER_CONNECTION);
    for (List<Bytes> group : batches.stream().gather(Gatherers.windowFixed(groupSize)).toList()) {
      var data = new ArrayList<PartitionProduceData>();
      for (Bytes batch : group) {
        var records = MemoryRecords.readableRecords(renumberer.copyBatch(batch));
        data.add(new PartitionProduceData().setIndex(partition).setRecords(records));
        endSequences.add(renumberer.getNextSequence());
      }
      var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
      request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(data));
      appendRequest(request, PRODUCE_VERSION, requests);
    }
    sendRequests(requests);
    int firstSequence = nextSequence;
    while (!endSequences.isEmpty()) {
      var response =
          new ProduceResponseData(readResponse(ApiKeys.PRODUCE, PRODUCE_VERSION), PRODUCE_VERSION);
      for (var answer : response.responses().iterator().next().partitionResponses()) {
        int endSequence = endSequences.remove();
        if (answer.errorCode() == 0) {
          nextSequence = endSequence;
        }
      }
    }
    return nextSequence - firstSequence;
  }

  /** Reads and discards the new records of the subscribed partitions that the gateway leads. */
  public void fetchRecords() throws IOException {
    var requests = new ByteArrayOutputStream();
    appendRequest(fetchRequest, FETCH_VERSION, requests);
    sendRequests(requests);
    var response = new FetchResponseData(readResponse(ApiKeys.FETCH, FETCH_VERSION), FETCH_VERSION);
    for (FetchTopic topic : fetchRequest.topics()) {
      response.responses().stream()
          .filter(answer -> answer.topic().equals(topic.topic()))
          .flatMap(answer -> answer.partitions().stream())
          .filter(answer -> answer.errorCode() == 0)
          .forEach(
              answer ->
                  topic
                      .partitions()
                      .get(answer.partitionIndex())
                      .setFetchOffset(answer.highWatermark()));
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static void appendRequest(
      ApiMessage body, short version, ByteArrayOutputStream requests) {
    var header = new RequestHeader(ApiKeys.forId(body.apiKey()), version, "loopback", 0);
    ByteBuffer frame = RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
    requests.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(frame.remaining()).array());
    requests.write(frame.array(), frame.arrayOffset() + frame.position(), frame.remaining());
  }

  private void sendRequests(ByteArrayOutputStream requests) throws IOException {
    if (!socket.isConnected()) {
      socket.connect(gatewayAddress);
    }
    requests.writeTo(socket.getOutputStream());
  }

  private ByteBufferAccessor readResponse(ApiKeys api, short version) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    var frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    var _ = ResponseHeader.parse(frame, api.responseHeaderVersion(version));
    return new ByteBufferAccessor(frame);
  }
}
