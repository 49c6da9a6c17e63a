package dev.ebb.sql.operator;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.TwoInputFunction;
import dev.ebb.sql.expression.Evaluator;
import dev.ebb.sql.expression.ExpressionCompiler;
import dev.ebb.sql.format.ErrorReporter;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.ValueException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An inner or outer join, which keeps all rows of both inputs. A pair for which the condition fails
 * is reported, and does not match.
 */
public final class JoinStage implements TwoInputFunction<RowKey, RowChange, RowChange, RowChange> {
  /** One input. Its columns start at {@code offset} in a joined row. */
  private record Side(JoinRows rows, int offset, boolean isPreserved) {}

  private final Side left;
  private final Side right;
  private final int columnCount;
  private final int[] strictKeyPositions;
  private final Evaluator condition;
  private final boolean hasCondition;
  private final ErrorReporter errors;

  public JoinStage(Relation.Join join, ExpressionCompiler compiler) {
    int leftCount = join.left().listColumns().size();
    left = new Side(JoinRows.create("left", join.left()), 0, join.kind().preservesLeft());
    right =
        new Side(JoinRows.create("right", join.right()), leftCount, join.kind().preservesRight());
    columnCount = join.listColumns().size();
    strictKeyPositions =
        IntStream.range(0, join.keys().size())
            .filter(position -> !join.keys().get(position).isNullSafe())
            .toArray();
    condition = compiler.compileExpression(join.condition());
    hasCondition = !join.condition().equals(Expression.Literal.TRUE);
    errors = new ErrorReporter(join.listColumns());
  }

  @Override
  public void processLeft(RowChange change, KeyedContext<RowKey, RowChange> context) {
    new Update(left, right, context).applyChange(change);
  }

  @Override
  public void processRight(RowChange change, KeyedContext<RowKey, RowChange> context) {
    new Update(right, left, context).applyChange(change);
  }

  /** The work for one change of the input {@code own}. */
  private final class Update {
    private final Side own;
    private final Side other;
    private final KeyedContext<RowKey, RowChange> context;
    private @Nullable List<JoinRows.Entry> unchangedEntries;
    private boolean hadMatch;
    private boolean hasMatch;

    Update(Side own, Side other, KeyedContext<RowKey, RowChange> context) {
      this.own = own;
      this.other = other;
      this.context = context;
    }

    void applyChange(RowChange change) {
      if (!context.getKey().hasNullAt(strictKeyPositions)) {
        if (change.before() != null) {
          own.rows.addRow(change.before(), -1, context);
        }
        for (JoinRows.Entry entry : other.rows.listEntries(context)) {
          for (long copy = 0; copy < entry.count(); copy++) {
            updatePair(change, entry.row());
          }
        }
        if (change.after() != null) {
          own.rows.addRow(change.after(), 1, context);
        }
      }
      if (own.isPreserved) {
        RowChange.emitChange(
            hadMatch || change.before() == null ? null : padRow(own, change.before()),
            hasMatch || change.after() == null ? null : padRow(own, change.after()),
            context);
      }
    }

    private void updatePair(RowChange change, @Nullable Object[] otherRow) {
      var before = findMatch(change.before(), otherRow, /* isAdded= */ false);
      var after = findMatch(change.after(), otherRow, /* isAdded= */ true);
      hadMatch |= before != null;
      hasMatch |= after != null;
      if (other.isPreserved && (before == null) != (after == null) && !hasOtherMatch(otherRow)) {
        @Nullable Object[] padded = padRow(other, otherRow);
        context.emit(before == null ? new RowChange(padded, after) : new RowChange(before, padded));
      } else {
        RowChange.emitChange(before, after, context);
      }
    }

    private @Nullable Object @Nullable [] findMatch(
        @Nullable Object @Nullable [] ownRow, @Nullable Object[] otherRow, boolean isAdded) {
      if (ownRow == null) {
        return null;
      }
      @Nullable Object[] joined = joinRows(ownRow, otherRow);
      try {
        return condition.isTrue(joined) ? joined : null;
      } catch (ValueException e) {
        errors.reportError(e, joined, isAdded, context);
        return null;
      }
    }

    /** Returns whether {@code otherRow} matches a row that the change leaves alone. */
    private boolean hasOtherMatch(@Nullable Object[] otherRow) {
      if (!hasCondition) {
        return !own.rows.isEmpty(context);
      }
      if (unchangedEntries == null) {
        unchangedEntries = own.rows.listEntries(context);
      }
      for (JoinRows.Entry entry : unchangedEntries) {
        try {
          if (condition.isTrue(joinRows(entry.row(), otherRow))) {
            return true;
          }
        } catch (ValueException _) {
          // It was reported when the later of the two rows arrived.
        }
      }
      return false;
    }

    private @Nullable Object[] joinRows(@Nullable Object[] ownRow, @Nullable Object[] otherRow) {
      @Nullable Object[] joined = padRow(own, ownRow);
      System.arraycopy(otherRow, 0, joined, other.offset, otherRow.length);
      return joined;
    }

    private @Nullable Object[] padRow(Side side, @Nullable Object[] row) {
      var padded = new @Nullable Object[columnCount];
      System.arraycopy(row, 0, padded, side.offset, row.length);
      return padded;
    }
  }
}
