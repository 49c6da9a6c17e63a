package dev.ebb.runtime.operator;

import dev.ebb.api.LookupFunction;
import dev.ebb.api.Stage;
import dev.ebb.api.TableUpdate;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LookupFunction}, and applies the updates of its table in their logged order. */
final class LookupOperator extends Operator {
  private final Stage.Lookup lookup;
  private final TableReplica table;
  private @Nullable UUID viewHash;
  private @Nullable Supplier<Object> view;

  LookupOperator(ChainContext chain, Stage stage, Stage.Lookup lookup) {
    super(chain, stage);
    this.lookup = lookup;
    Stage source = chain.topology.graph().getStages().get(lookup.updates().upstreamIndex());
    table = chain.tablesByName.computeIfAbsent(source.name(), _ -> new TableReplica(chain, source));
  }

  @Override
  void process(Object record, int keyIndex) {
    if (!(record instanceof TableUpdate update)) {
      chain.state.clearMiss();
      try {
        lookup.function().process(record, getView(), this);
      } finally {
        chain.state.rethrowMiss();
      }
    } else if (!chain.isSpeculative) {
      table.applyUpdate(update);
    }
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
