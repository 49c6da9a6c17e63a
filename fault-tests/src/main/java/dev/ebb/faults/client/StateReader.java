package dev.ebb.faults.client;

import dev.ebb.faults.history.Entry;
import dev.ebb.faults.history.History;
import dev.ebb.faults.pipeline.ChainState;
import dev.ebb.faults.pipeline.HashChainPipeline;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.random.RandomGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Reads the last stage's state, whose hashes depend on the interleaving that a crash can undo. */
final class StateReader {
  private static final Duration READ_INTERVAL = Duration.ofMillis(20);

  private final HttpApi api;
  private final History history;
  private final RandomGenerator random;

  StateReader(Endpoint endpoint, History history, RandomGenerator random) {
    this.history = history;
    this.random = random;
    api = new HttpApi(endpoint, random, /* isMinimizingDelay= */ () -> false);
  }

  void readRandomKey() throws InterruptedException {
    String path =
        "/state?stage=%s&key=%d"
            .formatted(
                HashChainPipeline.LAST_STAGE,
                random.nextInt(HashChainPipeline.LAST_STAGE_KEY_COUNT));
    api.sendRequest(path, HttpRequest.newBuilder())
        .map(states -> JsonMapper.shared().treeToValue(states.required("chain"), ChainState.class))
        .ifPresent(state -> history.append(new Entry.StateRead(state)));
    Thread.sleep(READ_INTERVAL);
  }
}
