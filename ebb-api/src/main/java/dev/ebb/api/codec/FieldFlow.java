package dev.ebb.api.codec;

import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a method does with the fields of one class, in the order of its bytecode. It includes the
 * class's methods and lambdas that the method calls, and does not tell instances apart.
 */
record FieldFlow(String methodName, List<Step> steps, List<MethodModel> calledMethods) {
  enum Mark {
    /** A source: a parameter of the method. */
    PARAMETER,

    /** A source: a hash code that may differ between JVMs. */
    HASH_CODE,

    /** An alias: the method's receiver. */
    THIS
  }

  /**
   * An operand.
   *
   * @param sources the fields and marks that it is computed from
   * @param aliases the fields that it was read from, and a token for each other origin
   * @param viewedAliases the aliases of the containers that it is a view of
   */
  record Value(Set<Object> sources, Set<Object> aliases, Set<Object> viewedAliases) {
    /** Returns a new object or number that is computed from {@code operands}. */
    static Value computeFrom(List<Value> operands) {
      var result = new Value(new HashSet<>(), new HashSet<>(Set.of(new Object())), new HashSet<>());
      operands.forEach(operand -> result.sources.addAll(operand.sources));
      return result;
    }

    /** Returns a value that may be any of {@code options}. */
    static Value merge(List<Value> options) {
      Value result = computeFrom(options);
      result.aliases.clear();
      for (Value option : options) {
        result.aliases.addAll(option.aliases);
        result.viewedAliases.addAll(option.viewedAliases);
      }
      return result;
    }
  }

  sealed interface Step {}

  record Read(Field field) implements Step {}

  record Assignment(Field field, Value value) implements Step {}

  /** A call of code outside the class. A store in an array is a call of {@code put}. */
  record Call(String name, Value receiver, Value arguments) implements Step {}

  record Branch() implements Step {}

  <S extends Step> Stream<S> streamSteps(Class<S> type) {
    return steps.stream().filter(type::isInstance).map(type::cast);
  }

  /** Returns the values that the method assigns to {@code field}. */
  Stream<Value> streamValues(Field field) {
    return streamSteps(Assignment.class)
        .filter(assignment -> assignment.field.equals(field))
        .map(Assignment::value);
  }

  boolean readsField(Field field) {
    return steps.contains(new Read(field));
  }

  boolean isConstructor() {
    return methodName.equals(ConstantDescs.INIT_NAME);
  }
}
