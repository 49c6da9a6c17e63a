package dev.ebb.sql.compiler;

import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the input columns and fields from which each column is computed. After an edit that selects
 * another column of the same type, only these show that the stored rows have the wrong one.
 */
final class ColumnOrigins {
  private ColumnOrigins() {}

  static List<Set<String>> listOrigins(Relation relation) {
    var origins = new ArrayList<Set<String>>();
    switch (relation) {
      case Relation.Scan scan ->
          scan.columns().forEach(column -> origins.add(Set.of(column.name())));
      case Relation.Project(var input, var expressions) -> {
        List<Set<String>> inputs = listOrigins(input);
        expressions.forEach(expression -> origins.add(findOrigins(expression, inputs)));
      }
      case Relation.Filter filter -> origins.addAll(listOrigins(filter.input()));
      case Relation.Unnest(var input, var array, _) -> {
        origins.addAll(listOrigins(input));
        origins.add(addSuffix(findOrigins(array, origins), "[]"));
        origins.add(addSuffix(origins.getLast(), " position"));
      }
      case Relation.Union(var inputs) -> {
        relation.listColumns().forEach(_ -> origins.add(new TreeSet<>()));
        for (int branch = 0; branch < inputs.size(); branch++) {
          List<Set<String>> added = listOrigins(inputs.get(branch));
          for (int index = 0; index < added.size(); index++) {
            origins.get(index).addAll(addSuffix(added.get(index), " of " + branch));
          }
        }
      }
      case Relation.Aggregate(var input, int keyCount, var calls) -> {
        origins.addAll(listOrigins(input).subList(0, keyCount));
        calls.forEach(_ -> origins.add(Set.of("result " + origins.size())));
      }
      case Relation.Join join -> {
        origins.addAll(listOrigins(join.left()));
        listOrigins(join.right()).forEach(each -> origins.add(addSuffix(each, " right")));
      }
      case Relation.Rank rank -> {
        origins.addAll(listOrigins(rank.input()));
        if (rank.hasNumber()) {
          origins.add(Set.of("number " + origins.size()));
        }
      }
    }
    return origins;
  }

  private static Set<String> findOrigins(Expression expression, List<Set<String>> inputs) {
    return switch (expression) {
      case Expression.Reference(int index, _) -> inputs.get(index);
      case Expression.Literal _ -> Set.of();
      case Expression.Call call -> {
        var origins = new TreeSet<String>();
        call.arguments().forEach(argument -> origins.addAll(findOrigins(argument, inputs)));
        yield call.findFieldName().map(field -> addSuffix(origins, "." + field)).orElse(origins);
      }
    };
  }

  private static Set<String> addSuffix(Set<String> names, String suffix) {
    return names.stream().map(name -> name + suffix).collect(Collectors.toCollection(TreeSet::new));
  }
}
