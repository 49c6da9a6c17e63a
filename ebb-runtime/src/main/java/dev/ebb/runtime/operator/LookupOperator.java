package dev.ebb.runtime.operator;

import dev.ebb.api.LookupFunction;
import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.TableUpdate;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link LookupFunction}, and applies the updates of its table in their logged order. While
 * the task's copy is being loaded, it holds its records and its watermark back.
 */
final class LookupOperator extends Operator {
  private static final int MAX_RELEASES_PER_BLOCK = 10_000;

  private final Stage.Lookup lookup;
  private final TableReplica table;
  private final TableCopy copy;
  private final HeldRecords heldRecords;

  /** Null if the copy needs no load. */
  private final @Nullable CopyLoad load;

  private long releaseBlockNumber = -1;
  private long releasedCallNumber;
  private int releaseCount;
  private @Nullable UUID viewHash;
  private @Nullable Supplier<Object> view;

  LookupOperator(ChainContext chain, Stage stage, Stage.Lookup lookup) {
    super(chain, stage);
    this.lookup = lookup;
    Stage source = chain.topology.graph().getStages().get(lookup.updates().upstreamIndex());
    table = chain.tablesByName.computeIfAbsent(source.name(), _ -> new TableReplica(chain, source));
    copy = TableCopy.of(chain.topology, source, chain.task.chain());
    heldRecords = new HeldRecords(chain, stage.name());
    load =
        copy.needsLoad()
            ? chain.loadsByTable.computeIfAbsent(source.name(), _ -> new CopyLoad(chain, copy))
            : null;
  }

  TableCopy getCopy() {
    return copy;
  }

  @Override
  boolean holdsRecords() {
    return true;
  }

  @Override
  void loadState() {
    heldRecords.loadBounds();
    if (load != null) {
      load.loadState();
    }
  }

  @Override
  boolean tryHoldRecord(RecordBatch batch, int index) {
    if (!heldRecords.isActive() && !isLoading()) {
      return false;
    }
    Object record = batch.getRecord(index);
    if (record instanceof TableUpdate
        || record instanceof CopyLoad.EndOfRows
        || (releaseBlockNumber == chain.blockNumber && releasedCallNumber == getCallNumber())) {
      return false;
    }
    if (!chain.isSpeculative) {
      Message message =
          chain.deadLetters.createReplayableMessage(
              chain.getEdge(batch.getEdgeId(index)),
              chain.findKey(batch.getKeyIndex(index)),
              record);
      heldRecords.activateQueue();
      heldRecords.addRecord(message, /* watermarkMs= */ 0, findOriginToHold(batch, index));
    }
    return true;
  }

  @Override
  boolean hasWorkForNextBlock() {
    return heldRecords.isActive() && !isLoading();
  }

  @Override
  long getPostponedTimeMs() {
    return heldRecords.isActive() ? 0 : Long.MAX_VALUE;
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    if (releaseBlockNumber != chain.blockNumber) {
      releaseBlockNumber = chain.blockNumber;
      releasedCallNumber = -1;
      releaseCount = 0;
    }
    if (!hasWorkForNextBlock() || releaseCount == MAX_RELEASES_PER_BLOCK) {
      return false;
    }
    if (heldRecords.releaseFirstRecord()) {
      releaseCount++;
      releasedCallNumber = hasWork() ? getCallNumber() : -1;
    } else {
      heldRecords.deactivateQueue();
    }
    return true;
  }

  @Override
  void releaseFinishedInputs() {
    super.releaseFinishedInputs();
    table.releaseLoadedSlots();
    if (chain.isSpeculative) {
      view = null; // This executor may never run again.
    }
  }

  @Override
  long estimateHeldBytes(HeldRecordSizes sizes) {
    return super.estimateHeldBytes(sizes) + table.getLoadedBytes();
  }

  @Override
  CallLoop createLoop() {
    return CallLoop.create(this, (record, _) -> process(record));
  }

  private void process(Object record) {
    if (record instanceof CopyLoad.EndOfRows end) {
      if (load != null && !chain.isSpeculative) {
        load.finishSender(end);
      }
    } else if (!(record instanceof TableUpdate update)) {
      chain.state.clearMiss();
      try {
        lookup.function().process(record, getView(), this);
      } finally {
        chain.state.rethrowMiss();
      }
    } else if (!chain.isSpeculative) {
      table.applyUpdate(update);
      if (view != null && !table.getContentHash().equals(viewHash)) {
        view = null; // Each task without further records would keep the view of another content.
      }
    }
  }

  private boolean isLoading() {
    return load != null && load.isLoading();
  }

  private Object getView() {
    if (lookup.views() == null) {
      return table;
    }
    UUID contentHash = table.getContentHash();
    if (view == null || !contentHash.equals(viewHash)) {
      view = lookup.views().getView(contentHash, table::readContent);
      viewHash = contentHash;
    }
    return view.get();
  }
}
