package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import dev.ebb.runtime.operator.CombineGroups.Group;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The merger that is copied for each class of function. Unlike a shared hash map, a copy can inline
 * the key's {@code hashCode} and {@code equals}.
 */
final class GroupMergerTemplate implements GroupMerger {
  private final Function<Object, ?> selector;
  private final BinaryOperator<Object> merger;
  private final CombineGroups groups;

  GroupMergerTemplate(Stage.Combine combine, CombineGroups groups) {
    selector = combine.groupSelector();
    merger = combine.merger();
    this.groups = groups;
  }

  @Override
  public void addInput(Object record, long position, @Nullable RecordOrigin origin) {
    Object key = selector.apply(record);
    Group group = key == null ? null : groups.findRecentGroup(key.hashCode());
    if (group == null || key == null || !key.equals(group.key)) {
      group = groups.findGroup(key);
    }
    if (group == null) {
      groups.addNewGroup(key, record, position, origin);
    } else {
      groups.beginMerge(group);
      group.finishMerge(merger.apply(group.record, record), origin);
    }
  }
}
