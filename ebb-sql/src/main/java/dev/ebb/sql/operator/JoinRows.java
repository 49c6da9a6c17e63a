package dev.ebb.sql.operator;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.KeyedContext;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.value.RowCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one input of a join: a multiset of rows for each key. */
sealed interface JoinRows {
  /** A row, and how often it occurs. Several entries may have equal rows. */
  record Entry(@Nullable Object[] row, long count) {}

  static JoinRows create(String name, Relation input) {
    RowCodec codec = RowCodec.of(input);
    return input.isAppendOnly()
        ? new Appended(new ListState.Descriptor<>(name, codec))
        : new Counted(new MapState.Descriptor<>(name, Codecs.declareCanonical(codec), Codecs.LONG));
  }

  /** Adds {@code row} if {@code weight} is 1, and retracts it if that is -1. */
  void addRow(@Nullable Object[] row, int weight, KeyedContext<?, ?> context);

  boolean isEmpty(KeyedContext<?, ?> context);

  List<Entry> listEntries(KeyedContext<?, ?> context);

  /** The rows of an append-only input. */
  record Appended(ListState.Descriptor<@Nullable Object[]> descriptor) implements JoinRows {
    @Override
    public void addRow(@Nullable Object[] row, int weight, KeyedContext<?, ?> context) {
      context.getState(descriptor).add(row);
    }

    @Override
    public boolean isEmpty(KeyedContext<?, ?> context) {
      return context.getState(descriptor).size() == 0;
    }

    @Override
    public List<Entry> listEntries(KeyedContext<?, ?> context) {
      var entries = new ArrayList<Entry>();
      context.getState(descriptor).getAll().forEach(row -> entries.add(new Entry(row, 1)));
      return entries;
    }
  }

  /** The rows of an updating input. */
  record Counted(MapState.Descriptor<@Nullable Object[], Long> descriptor) implements JoinRows {
    @Override
    public void addRow(@Nullable Object[] row, int weight, KeyedContext<?, ?> context) {
      Counts.addToEntry(context.getState(descriptor), row, weight);
    }

    @Override
    public boolean isEmpty(KeyedContext<?, ?> context) {
      return context.getState(descriptor).size() == 0;
    }

    @Override
    public List<Entry> listEntries(KeyedContext<?, ?> context) {
      MapState<@Nullable Object[], Long> counts = context.getState(descriptor);
      var entries = new ArrayList<Entry>();
      counts.getKeys().forEach(row -> entries.add(new Entry(row, requireNonNull(counts.get(row)))));
      return entries;
    }
  }
}
