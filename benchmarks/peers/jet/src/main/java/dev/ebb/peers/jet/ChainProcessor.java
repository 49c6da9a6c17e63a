package dev.ebb.peers.jet;

import com.hazelcast.jet.Traverser;
import com.hazelcast.jet.Traversers;
import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.Inbox;
import dev.ebb.api.Context;
import dev.ebb.api.Message;
import dev.ebb.peers.common.ChainOutput;
import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.ChainRunner;
import dev.ebb.peers.common.Handoff;
import dev.ebb.peers.common.KafkaRecords;
import dev.ebb.peers.common.Settings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one chain. Its outbound edges are those to its target chains, then the one to the sink. */
@SuppressWarnings("NullAway.Init") // Jet calls init() first.
final class ChainProcessor extends AbstractProcessor implements ChainOutput {
  static final int SHARD_COUNT = 2048;

  private final Settings settings;
  private final int chain;

  /** The output of at most one inbox, which the outbox has not accepted yet. */
  private final Queue<Object> pendingItems = new ArrayDeque<>();

  private int[] ordinalsByChain;
  private int sinkOrdinal;
  private HeapStore store;
  private ChainRunner runner;
  private @Nullable Traverser<Map.Entry<Integer, byte[]>> snapshot;

  ChainProcessor(Settings settings, int chain) {
    this.settings = settings;
    this.chain = chain;
  }

  static int getShard(Handoff handoff) {
    return handoff.getShard(SHARD_COUNT);
  }

  @Override
  protected void init(Context context) {
    ChainPlan plan = ChainPlan.getPlan(settings, context.localProcessorIndex());
    List<Integer> targets = plan.getTargetChains(chain);
    ordinalsByChain = IntStream.range(0, plan.getChainCount()).map(targets::indexOf).toArray();
    sinkOrdinal = targets.size();
    store =
        new HeapStore(
            settings.isEnabled("exactly-once")
                ? context.hazelcastInstance().getMap(plan.getChainName(chain))
                : null);
    runner = new ChainRunner(plan, chain, store, this);
  }

  @Override
  public void process(int ordinal, Inbox inbox) {
    if (!drainPendingItems()) {
      return;
    }
    for (Object item = inbox.poll(); item != null; item = inbox.poll()) {
      if (item instanceof Handoff handoff) {
        runner.processHandoff(getShard(handoff), handoff);
      } else {
        runner.processMessage(0, (Message) item);
      }
    }
    drainPendingItems();
  }

  @Override
  public boolean tryProcess() {
    if (pendingItems.isEmpty()) {
      runner.advanceTime();
    }
    return drainPendingItems();
  }

  @Override
  public boolean saveToSnapshot() {
    if (snapshot == null) {
      runner.flush();
      snapshot = Traversers.traverseStream(store.takeSnapshot());
    }
    if (!drainPendingItems() || !emitFromTraverserToSnapshot(snapshot)) {
      return false;
    }
    snapshot = null;
    return true;
  }

  @Override
  protected void restoreFromSnapshot(Object shard, Object entries) {
    store.restoreShard((Integer) shard, (byte[]) entries);
    runner.restoreTimers((Integer) shard);
  }

  @Override
  public void sendHandoff(Handoff handoff) {
    pendingItems.add(handoff);
  }

  @Override
  public void sendMessage(String topic, Message message) {
    pendingItems.add(KafkaRecords.toProducerRecord(topic, message));
  }

  private boolean drainPendingItems() {
    for (Object item = pendingItems.peek(); item != null; item = pendingItems.peek()) {
      int ordinal =
          item instanceof Handoff handoff ? ordinalsByChain[handoff.chain()] : sinkOrdinal;
      if (!tryEmit(ordinal, item)) {
        return false;
      }
      pendingItems.remove();
    }
    return true;
  }
}
