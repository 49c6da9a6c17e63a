package dev.ebb.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Insert;
import dev.ebb.sql.plan.Plan;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.TopicFormat;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No operator and no function ships without a generator. This needs no PostgreSQL. */
class GeneratorCoverageTest {
  private static final int SEED_COUNT = 400;

  @Test
  void seedsOfTheQuickSetUseEveryPartOfPlans() {
    var unused = new LinkedHashSet<Object>(List.of(Relation.class.getPermittedSubclasses()));
    Stream.of(
            ScalarFunction.values(),
            AggregateFunction.values(),
            Relation.Join.Kind.values(),
            Relation.Rank.TieBreaker.values(),
            TopicFormat.values())
        .forEach(constants -> unused.addAll(List.of(constants)));

    for (int seed = 0; seed < SEED_COUNT && !unused.isEmpty(); seed++) {
      for (Insert insert : Plan.decode(OracleCase.generate(seed).compilePlan()).inserts()) {
        insert
            .query()
            .streamParts()
            .flatMap(GeneratorCoverageTest::listUsedParts)
            .forEach(unused::remove);
      }
    }

    assertThat(unused).isEmpty();
  }

  private static Stream<Object> listUsedParts(Relation relation) {
    var parts = new ArrayList<Object>(List.of(relation.getClass()));
    switch (relation) {
      case Relation.Scan scan -> parts.add(scan.table().format());
      case Relation.Aggregate aggregate ->
          aggregate.calls().forEach(call -> parts.add(call.function()));
      case Relation.Join join -> parts.add(join.kind());
      case Relation.Rank rank -> parts.add(rank.tieBreaker());
      default -> {}
    }
    relation.listExpressions().stream()
        .flatMap(Expression::streamParts)
        .filter(Expression.Call.class::isInstance)
        .forEach(call -> parts.add(((Expression.Call) call).function()));
    return parts.stream();
  }
}
