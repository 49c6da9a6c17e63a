package dev.ebb.runtime.keyed;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The handle of a table that most tasks lack, so that they never look for its entries. */
final class LazyHandle<H> {
  private final TaskState.Table table;
  private final Supplier<H> factory;
  private @Nullable H handle;

  LazyHandle(TaskState.Table table, Supplier<H> factory) {
    this.table = table;
    this.factory = factory;
  }

  /** Returns null while the table does not exist. */
  @Nullable H find() {
    return table.exists() ? open() : null;
  }

  H open() {
    if (handle == null) {
      handle = factory.get();
    }
    return handle;
  }
}
