package dev.ebb.cli.connect;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.gateway.rpc.SourceWriter;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The start time of a source's first run, which the cluster keeps. It tells a supervisor's restart,
 * which repeats the option, from a request for another time.
 */
record StoredStartTime(RetryingClient client, String inputTopic, Uuid topicId) {
  private static final Logger LOG = LoggerFactory.getLogger(StoredStartTime.class);

  /**
   * Stores {@code requestedMs}, or throws if it can have no effect at {@code positions}.
   *
   * @param requestedMs empty to continue, or to start at the oldest record, which is stored as 0
   */
  void applyRequest(OptionalLong requestedMs, List<SourcePosition> positions)
      throws IOException, InterruptedException {
    if (positions.stream().allMatch(position -> position.encodeOffset() == 0)) {
      storeTime(requestedMs.orElse(0));
    } else if (requestedMs.isPresent()) {
      long storedMs = readTime();
      if (storedMs == SourceWriter.NO_OFFSET) {
        LOG.warn("--start-time does not move the partitions that an earlier release has copied");
      } else if (storedMs != requestedMs.getAsLong()) {
        checkChange(storedMs, requestedMs.getAsLong(), positions);
        storeTime(requestedMs.getAsLong());
      }
    }
  }

  /** A source that has only skipped records can still start later. */
  static void checkChange(long storedMs, long requestedMs, List<SourcePosition> positions) {
    if (requestedMs < storedMs
        || positions.stream()
            .anyMatch(each -> each.encodeOffset() > 0 && !each.isAwaitingStart())) {
      throw new ConfigurationException(
          "--start-time %s cannot move this source, which started at %s; omit it to continue"
              .formatted(
                  Instant.ofEpochMilli(requestedMs),
                  storedMs == 0 ? "the oldest record" : Instant.ofEpochMilli(storedMs)));
    }
  }

  private long readTime() throws IOException, InterruptedException {
    String target =
        "/sources/%s?partition=0&source=%s"
            .formatted(
                RetryingClient.encodeText(inputTopic), RetryingClient.encodeText(getSourceName()));
    return client
        .post(target, SourceRoute.CONTENT_TYPE, SourceRoute.BATCH_CODEC.toByteArray(List.of()))
        .required("offset")
        .asLong();
  }

  private void storeTime(long timeMs) throws IOException, InterruptedException {
    client.postJson(
        "/source-offsets/" + RetryingClient.encodeText(inputTopic),
        new SourceRoute.StoredOffset(getSourceName(), timeMs));
  }

  private String getSourceName() {
    return topicId + ":start-time";
  }
}
