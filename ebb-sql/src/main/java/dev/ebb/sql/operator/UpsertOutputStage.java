package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.OutputTable;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;
import dev.ebb.sql.value.RowOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps all rows of each primary key of an output, and publishes one of them. A key's new row can
 * overtake the retraction of its old one if they come from different tasks, and must then survive.
 */
public final class UpsertOutputStage implements KeyedProcessFunction<RowKey, RowChange, RowChange> {
  private final RowSlot published;
  private final SortedRows hidden;

  public UpsertOutputStage(OutputTable table) {
    List<SqlType> types = Column.listTypes(table.columns());
    published = new RowSlot("published", RowCodec.ofTypes(types));
    hidden = new SortedRows("hidden", types, RowOrder.createTotal(List.of(), types.size()));
  }

  @Override
  public void process(RowChange change, KeyedContext<RowKey, RowChange> context) {
    var previous = published.findRow(context);
    var next = previous;
    if (change.before() != null) {
      if (Arrays.deepEquals(change.before(), previous)) {
        next = change.after() == null ? hidden.removeFirst(context) : null;
      } else {
        hidden.removeRow(change.before(), context);
      }
    }
    if (change.after() != null) {
      if (next != null) {
        hidden.addRow(next, context);
      }
      next = change.after();
    }
    published.setRow(next, context);
    RowChange.emitChange(previous, next, context);
  }
}
