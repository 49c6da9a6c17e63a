package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.jit.ClassCopies;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** Runs a combining stage's selector and merger on its inputs. */
interface GroupMerger {
  ClassCopies<GroupMerger> COPIES =
      new ClassCopies<>(MethodHandles.lookup(), GroupMerger.class, GroupMergerTemplate.class);

  static GroupMerger create(Stage.Combine combine, CombineGroups groups) {
    return COPIES.createInstance(combine.merger(), combine, groups);
  }

  /** Merges the input {@code record} at {@code position} into its group. */
  void addInput(Object record, long position, @Nullable RecordOrigin origin);
}
