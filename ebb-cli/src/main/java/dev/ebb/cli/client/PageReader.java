package dev.ebb.cli.client;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.ReadRoute;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;

/** Reads an output topic page by page. It fails if another cluster takes over the URL. */
public final class PageReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final RetryingClient client;
  private final String target;
  private ReadRoute.ReadRequest request;
  private boolean isIdle;

  public PageReader(RetryingClient client, String topic, boolean isFromBeginning) {
    this.client = client;
    target = "/reads/" + RetryingClient.encodeText(topic);
    request = new ReadRoute.ReadRequest(null, isFromBeginning, null);
  }

  /** Returns the next page, after a pause if the previous one left nothing to read. */
  public ReadRoute.ReadResponse readPage() throws IOException, InterruptedException {
    if (isIdle) {
      Thread.sleep(POLL_INTERVAL);
    }
    ReadRoute.ReadResponse page =
        Json.MAPPER.treeToValue(client.postJson(target, request), ReadRoute.ReadResponse.class);
    request = new ReadRoute.ReadRequest(new ArrayList<>(page.offsets()), null, page.clusterId());
    isIdle = page.atEnd() || page.records().isEmpty();
    return page;
  }
}
