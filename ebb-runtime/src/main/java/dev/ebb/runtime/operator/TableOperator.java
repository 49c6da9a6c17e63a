package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.api.TableFunction;
import dev.ebb.api.TableUpdate;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.graph.StageHistories;
import dev.ebb.runtime.handoff.HandoffHeader;
import dev.ebb.runtime.keyed.TaskValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps the rows of its task's keys, and broadcasts their changes. To a copy that a deploy has
 * added, it also sends all rows, followed by their end, and does so again on request.
 */
final class TableOperator extends Operator {
  private static final int LOAD_FINISHED = -1;

  /** Slots are sent from the last to the first, since a removal only moves the last one forward. */
  private record Load(
      Edge edge, TaskValue<Integer> unsentSlotCount, TaskValue<Long> requestTimeMs) {}

  private final TableFunction function;
  private final TableReplica rows;
  private final List<Load> allLoads = new ArrayList<>();
  private final ArrayDeque<Load> loads = new ArrayDeque<>();
  private final List<RowRequest> requests = new ArrayList<>();
  private long loadBlockNumber = -1;
  private long blockLoadBytes;

  TableOperator(ChainContext chain, Stage stage, TableFunction function) {
    super(chain, stage);
    this.function = function;
    rows = new TableReplica(chain, stage);
    for (Edge edge : chain.topology.graph().getEdges()) {
      if (edge.upstream().index() == stage.index()) {
        var copy = TableCopy.of(chain.topology, stage, getTargetChain(edge));
        if (copy.needsLoad()) {
          allLoads.add(
              new Load(
                  edge,
                  copy.openLoadProgress(chain.state, Integer.MAX_VALUE),
                  copy.openLoadValue(chain.state, "request", Codecs.LONG, 0L)));
        }
      }
    }
    loads.addAll(allLoads);
  }

  /**
   * Returns false for a table that an earlier release has deployed, which only emits its updates.
   */
  static boolean keepsRows(ChainContext chain, Stage stage) {
    return StageHistories.findCopyVersion(chain.topology.layout(), stage.name(), chain.task.chain())
        .isPresent();
  }

  @Override
  void offerRowRequests(List<RowRequest> offered) {
    offered.stream().filter(request -> request.table().equals(stage.name())).forEach(requests::add);
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.create(this, (record, _) -> process(record));
  }

  private void process(Object record) {
    TableUpdate update = function.createUpdate(chain.getKeys().get(getKeyIndex()), record);
    chain.state.rethrowMiss();
    emit(update);
    if (chain.isSpeculative) {
      var _ = rows.get(update.key()); // Starts the reads of the update.
    } else {
      rows.applyUpdate(update);
    }
  }

  @Override
  void loadState() {
    allLoads.forEach(load -> load.requestTimeMs.get());
    loads.removeIf(load -> load.unsentSlotCount.get() == LOAD_FINISHED);
  }

  @Override
  boolean hasWorkForNextBlock() {
    return !loads.isEmpty();
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    if (loadBlockNumber != chain.blockNumber) {
      loadBlockNumber = chain.blockNumber;
      blockLoadBytes = 0;
    }
    requests.forEach(this::restartLoad);
    requests.clear();
    if (loads.isEmpty() || blockLoadBytes >= chain.output.getMaxBlockBytes() / 2) {
      return false;
    }
    Load load = loads.getFirst();
    int index = Math.min(load.unsentSlotCount.get(), rows.size()) - 1;
    if (index == LOAD_FINISHED) {
      sendEndOfRows(load);
      loads.removeFirst();
    } else {
      sendRow(load.edge, rows.readSlot(index));
    }
    load.unsentSlotCount.set(index);
    return true;
  }

  private void restartLoad(RowRequest request) {
    for (Load load : allLoads) {
      if (getTargetChain(load.edge) == request.chain()
          && load.requestTimeMs.get() < request.timeMs()) {
        load.requestTimeMs.set(request.timeMs());
        load.unsentSlotCount.set(Integer.MAX_VALUE);
        if (!loads.contains(load)) {
          loads.add(load);
        }
      }
    }
  }

  private void sendEndOfRows(Load load) {
    int linkIndex = chain.topology.getLinkIndex(load.edge);
    var end = new CopyLoad.EndOfRows(chain.task.shard(), load.requestTimeMs.get());
    sendHandoff(
        load.edge,
        HandoffHeader.ofEndOfRows(linkIndex),
        handoff -> CopyLoad.EndOfRows.CODEC.encode(end, handoff));
  }

  private void sendRow(Edge edge, TableReplica.Slot slot) {
    try {
      sendHandoff(
          edge,
          HandoffHeader.ofRecord(chain.topology.getLinkIndex(edge)),
          handoff -> function.updateCodec().encode(rows.decodeSlot(slot), handoff));
    } catch (Exception | AssertionError e) {
      rejectInput(Bytes.wrap(slot.update()), e);
    }
  }

  private void sendHandoff(Edge edge, int header, Consumer<Encoder> bodyWriter) {
    Encoder handoff = chain.beginRecord();
    handoff.writeVarLong(header);
    bodyWriter.accept(handoff);
    // A replay may encode a hash table in another order, so the checksum covers only the size.
    var checkedForm = new Encoder();
    checkedForm.writeVarLong(handoff.getSize());
    int targetChain = getTargetChain(edge);
    for (int shard = 0; shard < chain.topology.getShardCount(targetChain); shard++) {
      chain.sendHandoff(targetChain, shard, checksum, checkedForm);
      blockLoadBytes += handoff.getSize();
    }
  }

  private int getTargetChain(Edge edge) {
    return chain.topology.graph().getChainIndex(edge.target());
  }
}
