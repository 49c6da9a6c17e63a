package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RemoteOutputReaderTest {
  private static final TopicDescriptor TOPIC = new TopicDescriptor("output", false, 1);
  private static final Message MESSAGE = new Message(null, Bytes.encodeUtf8("value"), List.of(), 0);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("proxy").getLoop();
  private final Owner owner = new Owner();
  private final RemoteOutputReader reader = new RemoteOutputReader(loop, owner::handleRequest);

  @Test
  void readsAtTheEndCostOnePoll() {
    for (int count = 0; count < 5; count++) {
      assertThat(fetchFrom(0)).isEqualTo(new FetchResult.Records(0, List.of(), 0, 0));
    }
    assertThat(owner.requests)
        .hasExactlyElementsOfTypes(RpcMessage.Fetch.class, RpcMessage.Poll.class);
  }

  @Test
  void newRecordReachesEveryReader() {
    var notificationCount = new AtomicInteger();
    reader.watchPartition(TOPIC, 0, notificationCount::incrementAndGet);
    fetchFrom(0);
    owner.appendMessage();

    assertThat(notificationCount).hasValue(1);
    var expected = new FetchResult.Records(0, List.of(MESSAGE), 0, 1);
    assertThat(fetchFrom(0)).isEqualTo(expected);
    assertThat(fetchFrom(1)).isEqualTo(new FetchResult.Records(1, List.of(), 0, 1));
    assertThat(fetchFrom(0)).isEqualTo(expected);
  }

  @Test
  void laterReaderGetsNoStaleEndOffset() {
    fetchFrom(0);
    simulation.runFor(Duration.ofSeconds(5));
    owner.appendMessage();

    assertThat(fetchFrom(0)).isEqualTo(new FetchResult.Records(0, List.of(MESSAGE), 0, 1));
  }

  private FetchResult fetchFrom(long offset) {
    var result = new CompletableFuture<FetchResult>();
    loop.execute(() -> reader.fetch(TOPIC, 0, offset, 1000, result::complete));
    simulation.runFor(Duration.ofMillis(5));
    return result.resultNow();
  }

  private final class Owner implements OutputReader {
    final List<Body> requests = new ArrayList<>();
    private final List<Message> messages = new ArrayList<>();
    private final List<Runnable> watchers = new ArrayList<>();

    void appendMessage() {
      messages.add(MESSAGE);
      watchers.forEach(loop::execute);
      simulation.runFor(Duration.ofMillis(5));
    }

    CompletableFuture<Body> handleRequest(Body request) {
      requests.add(request);
      var result = new CompletableFuture<FetchResult>();
      if (request instanceof RpcMessage.Poll(RpcMessage.Fetch fetch)) {
        new PendingPoll(loop, this, TOPIC, fetch).start(result::complete);
      } else {
        fetch(TOPIC, 0, ((RpcMessage.Fetch) request).offset(), 1000, result::complete);
      }
      return result.thenApply(records -> new RpcMessage.Fetched((FetchResult.Records) records));
    }

    @Override
    public void fetch(
        TopicDescriptor topic,
        int partition,
        long offset,
        int maxBytes,
        Consumer<FetchResult> callback) {
      callback.accept(
          new FetchResult.Records(
              offset, messages.stream().skip(offset).toList(), 0, messages.size()));
    }

    @Override
    public void findOffset(
        TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback) {
      watchers.add(callback);
      return () -> watchers.remove(callback);
    }
  }
}
