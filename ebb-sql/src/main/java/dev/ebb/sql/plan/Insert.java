package dev.ebb.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * One statement, whose {@code query} has the columns of its {@code output}, or narrower integers.
 *
 * @param stagePrefix starts the names of its stages, and so identifies their state
 * @param textHash covers the statement and the definitions that it uses
 * @param storedColumns one element for each input of a join, a ranking or an append-only aggregate
 */
public record Insert(
    String stagePrefix,
    String textHash,
    StoredZone zone,
    OutputTable output,
    Relation query,
    List<StoredColumns> storedColumns) {
  public Insert {
    storedColumns = Objects.requireNonNullElse(storedColumns, List.of()); // Optional in the JSON.
  }

  /**
   * Returns whether the query has at most one row for each primary key of the output at all times,
   * and emits that key's changes from one task.
   */
  public boolean isKeyedByPrimaryKey() {
    return findUniqueKey(query).filter(output.primaryKey()::containsAll).isPresent();
  }

  /** Returns columns that are unique, and that include the key of the last stateful stage. */
  private static Optional<List<Integer>> findUniqueKey(Relation relation) {
    return switch (relation) {
      case Relation.Scan scan ->
          scan.isAppendOnly() ? Optional.empty() : Optional.of(scan.listKeyIndexes());
      case Relation.Aggregate aggregate -> Optional.of(aggregate.listKeyIndexes());
      case Relation.Rank rank when rank.limit() <= 1 -> Optional.of(rank.partitionKey());
      case Relation.Rank rank when rank.hasNumber() -> {
        var key = new ArrayList<>(rank.partitionKey());
        key.add(rank.input().listColumns().size());
        yield Optional.of(key);
      }
      case Relation.Filter filter -> findUniqueKey(filter.input());
      case Relation.Project project ->
          findUniqueKey(project.input())
              .map(key -> key.stream().map(index -> findCopy(project, index)).toList())
              .filter(key -> !key.contains(-1));
      case Relation.Rank _, Relation.Join _, Relation.Union _, Relation.Unnest _ ->
          Optional.empty();
    };
  }

  /** Returns the index of a column that copies the input's column {@code inputIndex}, or -1. */
  private static int findCopy(Relation.Project project, int inputIndex) {
    SqlType type = project.input().listColumns().get(inputIndex).type();
    return project.expressions().indexOf(new Expression.Reference(inputIndex, type));
  }
}
