package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;

/** Keeps the row of each primary key, to turn upserts and deletions into changes of whole rows. */
public final class UpsertInputStage implements KeyedProcessFunction<RowKey, RowChange, RowChange> {
  private final RowSlot current;

  public UpsertInputStage(Relation.Scan scan) {
    current = new RowSlot("row", RowCodec.of(scan));
  }

  @Override
  public void process(RowChange upsert, KeyedContext<RowKey, RowChange> context) {
    RowChange.emitChange(current.findRow(context), upsert.after(), context);
    current.setRow(upsert.after(), context);
  }
}
