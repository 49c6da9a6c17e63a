package dev.ebb.sql.compiler.logical;

import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator as the query has it. Each {@code offset} is a position in the script, for a refusal.
 * {@link FilterPlacer} and {@link RelationBuilder} turn a tree of these into a {@link Relation}.
 */
public sealed interface Logical {
  List<SqlType> listTypes();

  default List<Expression> listReferences() {
    return Expressions.createReferences(listTypes());
  }

  /** All stored columns of a table. */
  record Scan(InputTable table) implements Logical {
    @Override
    public List<SqlType> listTypes() {
      return Column.listTypes(table.columns());
    }
  }

  /** See {@link Relation.Project}. */
  record Project(Logical input, List<Expression> expressions) implements Logical {
    @Override
    public List<SqlType> listTypes() {
      return expressions.stream().map(Expression::type).toList();
    }

    /** Returns {@code expression}, which reads this operator's columns, in terms of its input's. */
    public Expression inlineColumns(Expression expression) {
      return expression.replaceReferences(reference -> expressions.get(reference.index()));
    }
  }

  /** See {@link Relation.Filter}. */
  record Filter(Logical input, Expression condition) implements Logical {
    @Override
    public List<SqlType> listTypes() {
      return input.listTypes();
    }
  }

  /** See {@link Relation.Unnest}. */
  record Unnest(Logical input, Expression array, boolean isOuter) implements Logical {
    @Override
    public List<SqlType> listTypes() {
      return concatenateTypes(input, List.of(array.type().getElementType(), SqlType.INT));
    }
  }

  /** See {@link Relation.Union}. */
  record Union(List<Logical> inputs) implements Logical {
    @Override
    public List<SqlType> listTypes() {
      return inputs.getFirst().listTypes();
    }
  }

  /** The values of {@code keys}, and then the results of {@code calls}. */
  record Aggregate(Logical input, List<Expression> keys, List<Call> calls) implements Logical {
    /** {@code argument} is null for {@code COUNT(*)}. */
    public record Call(Relation.Aggregate.Call call, @Nullable Expression argument) {}

    @Override
    public List<SqlType> listTypes() {
      return Stream.concat(
              keys.stream().map(Expression::type), calls.stream().map(each -> each.call.type()))
          .toList();
    }
  }

  /** The pairs for which all {@code conjuncts} are true. Some must turn out to be equalities. */
  record Join(
      Relation.Join.Kind kind, Logical left, Logical right, List<Expression> conjuncts, int offset)
      implements Logical {
    @Override
    public List<SqlType> listTypes() {
      return concatenateTypes(left, right.listTypes());
    }
  }

  /** The input's columns and {@code ROW_NUMBER()}. A filter must turn out to give it a limit. */
  record Rank(
      Logical input, List<Expression> partitionKey, List<Order> orders, long limit, int offset)
      implements Logical {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    /** A term of the ORDER BY. */
    public record Order(Expression value, boolean isDescending, boolean hasNullsFirst) {}

    @Override
    public List<SqlType> listTypes() {
      return concatenateTypes(input, List.of(SqlType.BIGINT));
    }
  }

  private static List<SqlType> concatenateTypes(Logical first, List<SqlType> others) {
    return Stream.concat(first.listTypes().stream(), others.stream()).toList();
  }
}
