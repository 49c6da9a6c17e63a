package dev.ebb.sql.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of one row. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expression {
  SqlType type();

  /** The column at {@code index}. */
  record Reference(int index, SqlType type) implements Expression {}

  /** The cast of {@code text} to {@code type}. An interval's text is its number. */
  record Literal(@Nullable String text, SqlType type) implements Expression {
    public static final Literal TRUE = new Literal("TRUE", SqlType.BOOLEAN);
  }

  /** The result of {@code function}. */
  record Call(ScalarFunction function, List<Expression> arguments, SqlType type)
      implements Expression {
    /** Returns the name of the field that this call takes from a row. */
    public Optional<String> findFieldName() {
      SqlType row = arguments.getFirst().type();
      return function == ScalarFunction.ELEMENT_AT
              && row.kind() == SqlType.Kind.ROW
              && arguments.getLast() instanceof Literal(String position, _)
          ? Optional.of(row.fields().get(Integer.parseInt(position) - 1).name())
          : Optional.empty();
    }
  }

  /** Returns a name such as {@code bid.price} if this is a column, or a field of one. */
  default Optional<String> findPath(IntFunction<String> columnNames) {
    return switch (this) {
      case Reference(int index, _) -> Optional.of(columnNames.apply(index));
      case Call call ->
          call.findFieldName()
              .flatMap(
                  field ->
                      call.arguments()
                          .getFirst()
                          .findPath(columnNames)
                          .map(row -> row + "." + field));
      case Literal _ -> Optional.empty();
    };
  }

  /** Returns this expression and all within it. */
  default Stream<Expression> streamParts() {
    return Stream.of(this).mapMulti(Expression::visitParts);
  }

  private void visitParts(Consumer<Expression> visitor) {
    visitor.accept(this);
    if (this instanceof Call call) {
      call.arguments().forEach(argument -> argument.visitParts(visitor));
    }
  }

  /** Returns the indexes of the columns that this expression reads. */
  default IntStream streamColumnIndexes() {
    return streamParts()
        .filter(Reference.class::isInstance)
        .mapToInt(part -> ((Reference) part).index());
  }

  default Expression replaceReferences(Function<Reference, Expression> replacer) {
    return switch (this) {
      case Reference reference -> replacer.apply(reference);
      case Literal _ -> this;
      case Call(var function, var arguments, var type) ->
          new Call(
              function,
              arguments.stream().map(argument -> argument.replaceReferences(replacer)).toList(),
              type);
    };
  }

  default Expression mapColumnIndexes(IntUnaryOperator mapper) {
    return replaceReferences(
        reference -> new Reference(mapper.applyAsInt(reference.index()), reference.type()));
  }
}
