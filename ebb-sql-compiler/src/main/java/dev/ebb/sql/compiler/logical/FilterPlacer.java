package dev.ebb.sql.compiler.logical;

import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves the conjuncts of filters toward the inputs. That gives joins their equalities and rankings
 * their limits, and keeps needless rows out of state. A conjunct that can fail passes no other
 * operator, since it would then be evaluated for rows that the query never gives it.
 */
final class FilterPlacer {
  private FilterPlacer() {}

  static Logical placeFilters(Logical node) {
    return placeFilters(node, List.of());
  }

  /** Returns the rows of {@code node} for which all {@code conjuncts} are true. */
  private static Logical placeFilters(Logical node, List<Expression> conjuncts) {
    var remaining = new ArrayList<>(conjuncts);
    Logical placed =
        switch (node) {
          case Logical.Scan scan -> scan;
          case Logical.Filter(var input, var condition) -> {
            var merged = new ArrayList<>(Expressions.splitConjuncts(condition));
            merged.addAll(removeMatching(remaining, conjunct -> !Expressions.canFail(conjunct)));
            yield placeFilters(input, merged);
          }
          case Logical.Project project -> placeBelowProject(project, remaining);
          case Logical.Unnest(var input, var array, boolean isOuter) ->
              new Logical.Unnest(placeBelow(input, 0, remaining), array, isOuter);
          case Logical.Union(var inputs) ->
              new Logical.Union(inputs.stream().map(FilterPlacer::placeFilters).toList());
          case Logical.Aggregate(var input, var keys, var calls) ->
              new Logical.Aggregate(placeFilters(input), keys, calls);
          case Logical.Join join -> placeIntoJoin(join, remaining);
          case Logical.Rank rank -> placeIntoRank(rank, remaining);
        };
    return remaining.isEmpty()
        ? placed
        : new Logical.Filter(placed, Expressions.joinConjuncts(remaining));
  }

  private static Logical placeBelowProject(Logical.Project project, List<Expression> conjuncts) {
    IntPredicate isCopied =
        index -> project.expressions().get(index) instanceof Expression.Reference;
    List<Expression> moved =
        removeMatching(conjuncts, conjunct -> conjunct.streamColumnIndexes().allMatch(isCopied));
    // A QUALIFY arrives as a filter of a computed column.
    List<Expression> flags =
        removeMatching(
            conjuncts,
            conjunct ->
                conjunct instanceof Expression.Reference
                    && !Expressions.canFail(project.inlineColumns(conjunct)));
    List<Expression> inlined =
        Stream.concat(moved.stream(), flags.stream())
            .flatMap(
                conjunct -> Expressions.splitConjuncts(project.inlineColumns(conjunct)).stream())
            .toList();
    return new Logical.Project(placeFilters(project.input(), inlined), project.expressions());
  }

  private static Logical placeIntoJoin(Logical.Join join, List<Expression> outerConjuncts) {
    var own = new ArrayList<>(join.conjuncts());
    Relation.Join.Kind kind = join.kind();
    if (kind == Relation.Join.Kind.INNER) {
      own.addAll(removeMatching(outerConjuncts, _ -> true));
    }
    // A WHERE passes to an input that is never padded, and an ON to one that is not preserved.
    Logical left =
        placeBelow(
            join.left(),
            0,
            !kind.preservesLeft() ? own : kind.preservesRight() ? List.of() : outerConjuncts);
    Logical right =
        placeBelow(
            join.right(),
            join.left().listTypes().size(),
            !kind.preservesRight() ? own : kind.preservesLeft() ? List.of() : outerConjuncts);
    return new Logical.Join(kind, left, right, own, join.offset());
  }

  /** Takes those {@code conjuncts} that read only {@code input}, whose columns start there. */
  private static Logical placeBelow(Logical input, int firstIndex, List<Expression> conjuncts) {
    int endIndex = firstIndex + input.listTypes().size();
    IntPredicate isOwn = index -> index >= firstIndex && index < endIndex;
    List<Expression> moved =
        removeMatching(
            conjuncts,
            conjunct ->
                conjunct.streamColumnIndexes().allMatch(isOwn) && !Expressions.canFail(conjunct));
    return placeFilters(
        input,
        moved.stream().map(each -> each.mapColumnIndexes(index -> index - firstIndex)).toList());
  }

  private static Logical placeIntoRank(Logical.Rank rank, List<Expression> conjuncts) {
    var number = new Expression.Reference(rank.input().listTypes().size(), SqlType.BIGINT);
    long limit = rank.limit();
    for (Expression conjunct : List.copyOf(conjuncts)) {
      Optional<RankLimit> bound = RankLimit.findLimit(conjunct, number);
      if (bound.isPresent()) {
        limit = Math.min(limit, bound.get().limit());
        if (bound.get().isEquivalent()) {
          conjuncts.remove(conjunct);
        }
      }
    }
    return new Logical.Rank(
        placeFilters(rank.input()), rank.partitionKey(), rank.orders(), limit, rank.offset());
  }

  private static List<Expression> removeMatching(
      List<Expression> conjuncts, Predicate<Expression> predicate) {
    List<Expression> matching = conjuncts.stream().filter(predicate).toList();
    if (!matching.isEmpty()) {
      conjuncts.removeIf(predicate);
    }
    return matching;
  }
}
