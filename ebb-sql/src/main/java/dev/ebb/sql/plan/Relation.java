package dev.ebb.sql.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operator of a statement, and the multiset of rows that it maintains. The names of its columns
 * come from tables and positions, and never from aliases.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Relation {
  List<Relation> listInputs();

  List<Column> listColumns();

  /** Returns whether rows are never changed or removed. */
  default boolean isAppendOnly() {
    return listInputs().stream().allMatch(Relation::isAppendOnly);
  }

  /** Returns the expressions that this operator evaluates. */
  default List<Expression> listExpressions() {
    return List.of();
  }

  /** Returns this relation and all that it reads. */
  default Stream<Relation> streamParts() {
    return Stream.concat(Stream.of(this), listInputs().stream().flatMap(Relation::streamParts));
  }

  default List<Scan> listScans() {
    return streamParts().filter(Scan.class::isInstance).map(Scan.class::cast).toList();
  }

  /** Some {@code columns} of a table, which include its primary key. */
  record Scan(InputTable table, List<Column> columns) implements Relation {
    @Override
    public List<Relation> listInputs() {
      return List.of();
    }

    @Override
    public List<Column> listColumns() {
      return columns;
    }

    @Override
    public boolean isAppendOnly() {
      return table.format() == TopicFormat.JSON;
    }

    public List<Integer> listKeyIndexes() {
      return table.primaryKey().stream().map(Column.listNames(columns)::indexOf).toList();
    }
  }

  /** One column for each of {@code expressions}. */
  record Project(Relation input, List<Expression> expressions) implements Relation {
    @Override
    public List<Relation> listInputs() {
      return List.of(input);
    }

    @Override
    public List<Expression> listExpressions() {
      return expressions;
    }

    @Override
    public List<Column> listColumns() {
      List<Column> inputColumns = input.listColumns();
      var columns = new ArrayList<Column>();
      for (Expression expression : expressions) {
        String name =
            expression
                .findPath(index -> inputColumns.get(index).name())
                .orElse("EXPR$" + columns.size());
        columns.add(new Column(name, expression.type()));
      }
      return columns;
    }
  }

  /** The rows for which {@code condition} is true. */
  record Filter(Relation input, Expression condition) implements Relation {
    @Override
    public List<Relation> listInputs() {
      return List.of(input);
    }

    @Override
    public List<Expression> listExpressions() {
      return List.of(condition);
    }

    @Override
    public List<Column> listColumns() {
      return input.listColumns();
    }
  }

  /**
   * Each input row once for each element of its {@code array}, followed by the element and its
   * position.
   *
   * @param isOuter whether a row without elements stays, with two NULLs
   */
  record Unnest(Relation input, Expression array, boolean isOuter) implements Relation {
    @Override
    public List<Relation> listInputs() {
      return List.of(input);
    }

    @Override
    public List<Expression> listExpressions() {
      return List.of(array);
    }

    @Override
    public List<Column> listColumns() {
      var columns = new ArrayList<>(input.listColumns());
      columns.add(new Column("ELEMENT", array.type().getElementType()));
      columns.add(new Column("ORDINALITY", SqlType.INT));
      return columns;
    }
  }

  /** All rows of {@code inputs}, which have the same types. */
  record Union(List<Relation> inputs) implements Relation {
    @Override
    public List<Relation> listInputs() {
      return inputs;
    }

    @Override
    public List<Column> listColumns() {
      return inputs.getFirst().listColumns();
    }
  }

  /**
   * One row for each group that has rows: its key, and then the results of {@code calls}. The input
   * has the key, and then one column for each call that has an argument. No two calls share a
   * column, so that an edit of one argument changes no layout.
   */
  record Aggregate(Relation input, int keyCount, List<Call> calls) implements Relation {
    /**
     * A FILTER clause is part of the argument, which it turns into NULL.
     *
     * @param position also counts unused calls, so that an edit cannot swap this for one of them
     */
    public record Call(
        AggregateFunction function, boolean isDistinct, SqlType type, int position) {}

    @Override
    public List<Relation> listInputs() {
      return List.of(input);
    }

    @Override
    public List<Column> listColumns() {
      var columns = new ArrayList<>(input.listColumns().subList(0, keyCount));
      calls.forEach(
          call -> columns.add(new Column(call.function() + "$" + columns.size(), call.type())));
      return columns;
    }

    @Override
    public boolean isAppendOnly() {
      return calls.isEmpty() && input.isAppendOnly();
    }

    public List<Integer> listKeyIndexes() {
      return IntStream.range(0, keyCount).boxed().toList();
    }
  }

  /**
   * The columns of {@code left} and {@code right}, for each pair of rows whose {@code keys} are
   * equal and for which {@code condition} is true.
   */
  record Join(Kind kind, Relation left, Relation right, List<Key> keys, Expression condition)
      implements Relation {
    /** Which rows stay if they have no match. */
    public enum Kind {
      INNER,
      LEFT,
      RIGHT,
      FULL;

      public boolean preservesLeft() {
        return this == LEFT || this == FULL;
      }

      public boolean preservesRight() {
        return this == RIGHT || this == FULL;
      }
    }

    /** Two columns with one representation. NULLs are equal only if {@code isNullSafe}. */
    public record Key(int leftIndex, int rightIndex, boolean isNullSafe) {}

    @Override
    public List<Relation> listInputs() {
      return List.of(left, right);
    }

    @Override
    public List<Expression> listExpressions() {
      return List.of(condition);
    }

    @Override
    public List<Column> listColumns() {
      return Stream.concat(left.listColumns().stream(), right.listColumns().stream()).toList();
    }

    @Override
    public boolean isAppendOnly() {
      return kind == Kind.INNER && left.isAppendOnly() && right.isAppendOnly();
    }
  }

  /** The first {@code limit} rows of each partition, and their numbers if {@code hasNumber}. */
  record Rank(
      Relation input,
      List<Integer> partitionKey,
      List<SortKey> sortKeys,
      TieBreaker tieBreaker,
      long limit,
      boolean hasNumber)
      implements Relation {
    /** The order of rows whose sort keys are equal. That of arrival needs an append-only input. */
    public enum TieBreaker {
      ALL_COLUMNS,
      FIRST_ARRIVAL,
      LAST_ARRIVAL
    }

    @Override
    public List<Relation> listInputs() {
      return List.of(input);
    }

    @Override
    public List<Column> listColumns() {
      var columns = new ArrayList<>(input.listColumns());
      if (hasNumber) {
        columns.add(new Column("ROW_NUMBER", SqlType.BIGINT));
      }
      return columns;
    }

    @Override
    public boolean isAppendOnly() {
      return sortKeys.isEmpty() && tieBreaker == TieBreaker.FIRST_ARRIVAL;
    }
  }
}
