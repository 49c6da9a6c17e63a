package dev.ebb.api;

import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The latest value of each key of a stream. Every task that reads it has a whole copy, so {@link
 * Stream#lookUp} moves no record to another task.
 *
 * @param <V> what a {@link LookupFunction} sees of the table
 */
public final class Table<V> {
  final Stage.Input updates;
  final @Nullable DerivedViews views;

  Table(Stage.Input updates, @Nullable DerivedViews views) {
    this.updates = updates;
    this.views = views;
  }

  /**
   * Returns this table in another form, such as a spatial index. {@code function} runs again at the
   * first lookup after a change. The tasks of one core share its result, so nothing may modify
   * that.
   */
  public <D> Table<D> derive(Function<V, D> function) {
    Function<Object, Object> erased = Stage.eraseType(Objects.requireNonNull(function, "function"));
    return new Table<>(
        updates, new DerivedViews(views == null ? erased : views.function.andThen(erased)));
  }
}
