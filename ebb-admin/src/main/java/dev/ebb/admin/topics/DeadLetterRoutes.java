package dev.ebb.admin.topics;

import dev.ebb.admin.http.QueryParameters;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.gateway.rpc.SourceWriter;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.runtime.redrive.RedriveHeader;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.topic.DiscardBatch;
import dev.ebb.worker.topic.RedriveBatch;
import dev.ebb.worker.topic.SourcePayload;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Replays and discards the dead letters of the partition in the query, and reads their states. */
public final class DeadLetterRoutes {
  public static final String REPLAYS_PATH = "/replays";
  public static final String DISCARDS_PATH = "/discards";
  public static final String STATES_PATH = "/dead-letter-states";

  public static final String TARGETS_PATH = "/dead-letter-targets";
  public static final String CONTENT_TYPE = "application/vnd.ebb.records.v2";
  public static final Codec<List<Message>> BATCH_CODEC = Codecs.ofList(Message.CODEC);

  private static final int MAX_ELEMENT_COUNT = 250_000;

  /** A dead letter is part of one stored value, so a request can hold any of them. */
  private static final int MAX_REPLAY_BYTES = TaskStore.MAX_VALUE_BYTES;

  private final TopicClient client;

  DeadLetterRoutes(TopicClient client) {
    this.client = client;
  }

  /** Serves one request at a time, since each needs several copies of its body on the heap. */
  synchronized Response replayDeadLetters(Request request) throws IOException {
    List<Message> deadLetters = decodeBatch(request.readBody(CONTENT_TYPE, MAX_REPLAY_BYTES));
    if (!deadLetters.stream().allMatch(DeadLetterRoutes::isReplayable)) {
      throw TopicRoutes.createInvalid(
          "a dead letter has no valid header '" + RedriveHeader.NAME + "'");
    }
    return appendCommand(request, new RedriveBatch(deadLetters), deadLetters.size());
  }

  Response discardDeadLetters(Request request) throws IOException {
    List<RedriveHeader.Id> ids = parseIds(request);
    return appendCommand(request, new DiscardBatch(ids), ids.size());
  }

  Response readStates(Request request) throws IOException {
    List<RedriveHeader.Id> ids = parseIds(request);
    return Response.createJson(client.readDeadLetterStates(parsePartition(request), ids));
  }

  private Response appendCommand(Request request, SourcePayload command, int recordCount) {
    int partition = parsePartition(request);
    SourceWriter.appendCommand(
        client, client.getTopic(Pipeline.DEAD_LETTER_TOPIC), partition, command);
    return Response.createJson(Map.of("records", recordCount));
  }

  private int parsePartition(Request request) {
    int partitionCount = client.getTopic(Pipeline.DEAD_LETTER_TOPIC).partitions().size();
    return (int)
        new QueryParameters(request, Set.of("partition"))
            .getNumber("partition", partitionCount - 1L);
  }

  private static List<RedriveHeader.Id> parseIds(Request request) throws IOException {
    List<RedriveHeader.Id> ids =
        Arrays.asList(TopicRoutes.parseBody(request, RedriveHeader.Id[].class));
    if (ids.contains(null)) {
      throw TopicRoutes.createInvalid("the ids must not contain null");
    }
    return ids;
  }

  private static boolean isReplayable(Message deadLetter) {
    try {
      return RedriveHeader.find(deadLetter).isPresent();
    } catch (DecodingException _) {
      return false;
    }
  }

  private static List<Message> decodeBatch(byte[] body) {
    try {
      return BATCH_CODEC.decode(new Decoder(Bytes.wrap(body), MAX_ELEMENT_COUNT));
    } catch (DecodingException e) {
      throw TopicRoutes.createInvalid("the body is malformed: " + e.getMessage());
    }
  }
}
