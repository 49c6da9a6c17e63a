package dev.ebb.sql.compiler.logical;

import dev.ebb.sql.compiler.script.Hashes;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.StoredColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Hashes the definitions of an operator's columns, before the unused ones are dropped. */
final class ColumnDefinitions {
  private static final int HASH_LENGTH = 16;

  private record Term(String hash, Set<String> origins, SqlType type) {
    StoredColumns.Definition toDefinition() {
      return new StoredColumns.Definition(hash, computeHash(origins + " " + type));
    }
  }

  private final Set<String> upstreamHashes = new TreeSet<>();

  private ColumnDefinitions() {}

  /** Describes a state that has the values of {@code stored} for each row of {@code input}. */
  static StoredColumns describeColumns(Logical input, List<Expression> stored) {
    var definitions = new ColumnDefinitions();
    List<Term> available = definitions.listTerms(input, "");
    return new StoredColumns(
        createTerms(stored, available, "").stream().map(Term::toDefinition).toList(),
        available.stream().map(Term::toDefinition).toList(),
        List.copyOf(definitions.upstreamHashes));
  }

  /** {@code path} has the indexes of the inputs that lead here, as a table can be read twice. */
  private List<Term> listTerms(Logical node, String path) {
    var terms = new ArrayList<Term>();
    switch (node) {
      case Logical.Scan(var table) ->
          table
              .columns()
              .forEach(
                  each -> terms.add(createOrigin(path + " column " + each.name(), each.type())));
      case Logical.Project(var input, var expressions) ->
          terms.addAll(createTerms(expressions, listTerms(input, path), path));
      case Logical.Filter filter -> terms.addAll(listTerms(filter.input(), path));
      case Logical.Unnest(var input, var array, _) -> {
        terms.addAll(listTerms(input, path));
        List<Term> arguments = createTerms(List.of(array), terms, path);
        terms.add(combineTerms("element", arguments, array.type().getElementType()));
        terms.add(combineTerms("position", arguments, SqlType.INT));
      }
      case Logical.Union(var inputs) -> {
        List<List<Term>> branches =
            IntStream.range(0, inputs.size())
                .mapToObj(index -> listTerms(inputs.get(index), path + "/" + index))
                .toList();
        for (Term first : branches.getFirst()) {
          int index = terms.size();
          terms.add(
              combineTerms(
                  "union", branches.stream().map(each -> each.get(index)).toList(), first.type));
        }
      }
      case Logical.Aggregate(var input, var keys, var calls) -> {
        terms.addAll(createTerms(keys, listTerms(input, path + "/0"), path));
        calls.forEach(
            each -> terms.add(createOrigin(path + " " + each.call(), each.call().type())));
      }
      case Logical.Join join -> {
        terms.addAll(listTerms(join.left(), path + "/0"));
        terms.addAll(listTerms(join.right(), path + "/1"));
      }
      case Logical.Rank rank -> {
        terms.addAll(listTerms(rank.input(), path + "/0"));
        terms.add(createOrigin(path + " number", SqlType.BIGINT));
      }
    }
    terms.forEach(term -> upstreamHashes.add(term.hash));
    return terms;
  }

  private static List<Term> createTerms(
      List<Expression> expressions, List<Term> columns, String path) {
    return expressions.stream().map(each -> createTerm(each, columns, path)).toList();
  }

  private static Term createTerm(Expression expression, List<Term> columns, String path) {
    return switch (expression) {
      case Expression.Reference(int index, _) -> columns.get(index);
      case Expression.Literal literal ->
          new Term(computeHash(path + " " + literal), Set.of(), literal.type());
      case Expression.Call call -> {
        List<Term> arguments = createTerms(call.arguments(), columns, path);
        yield call.findFieldName()
            .map(name -> selectField(arguments.getFirst(), name, call.type()))
            .orElseGet(
                () -> combineTerms(call.function() + " " + call.type(), arguments, call.type()));
      }
    };
  }

  private static Term selectField(Term row, String name, SqlType type) {
    return new Term(
        computeHash(row.hash + "." + name), Set.of(computeHash(row.origins + "." + name)), type);
  }

  private static Term createOrigin(String name, SqlType type) {
    String hash = computeHash(name);
    return new Term(hash, Set.of(hash), type);
  }

  private static Term combineTerms(String operation, List<Term> arguments, SqlType type) {
    var origins = new TreeSet<String>();
    arguments.forEach(argument -> origins.addAll(argument.origins));
    return new Term(
        computeHash(operation + arguments.stream().map(Term::hash).toList()), origins, type);
  }

  private static String computeHash(String text) {
    return Hashes.hashText(text).substring(0, HASH_LENGTH);
  }
}
