package dev.ebb.sql.compiler;

import dev.ebb.sql.plan.StoredColumns;
import dev.ebb.sql.plan.StoredColumns.Definition;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Distinguishes an edit of a stored column's expression, which applies to later records, from the
 * selection of another column, which the stored rows lack. Both can have one {@link
 * StateSignature}.
 */
final class ColumnIdentity {
  private ColumnIdentity() {}

  /** The arguments belong to statements with equal signatures, so their indexes correspond. */
  static boolean storesSameColumns(List<StoredColumns> deployed, List<StoredColumns> edited) {
    for (int input = 0; input < deployed.size(); input++) {
      StoredColumns before = deployed.get(input);
      StoredColumns after = edited.get(input);
      if (!IntStream.range(0, before.stored().size())
          .allMatch(index -> isSameColumn(before, after, index))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSameColumn(StoredColumns deployed, StoredColumns edited, int index) {
    Definition before = deployed.stored().get(index);
    Definition after = edited.stored().get(index);
    if (before.hash().equals(after.hash())) {
      return true;
    }
    if (edited.upstreamHashes().contains(before.hash())
        && deployed.upstreamHashes().contains(after.hash())) {
      return false; // Both versions have both columns.
    }
    if (!deployed.available().contains(before) || !edited.available().contains(after)) {
      return true; // The operator computes this key itself, so the edit changes its expression.
    }
    int position = listReplaced(deployed, edited, before).indexOf(before);
    return position >= 0 && position == listReplaced(edited, deployed, after).indexOf(after);
  }

  /**
   * Returns the definitions with the origins of {@code column} that {@code other} has less often.
   */
  private static List<Definition> listReplaced(
      StoredColumns own, StoredColumns other, Definition column) {
    return own.available().stream()
        .filter(each -> each.originHash().equals(column.originHash()))
        .distinct()
        .filter(
            each ->
                Collections.frequency(other.available(), each)
                    < Collections.frequency(own.available(), each))
        .toList();
  }
}
