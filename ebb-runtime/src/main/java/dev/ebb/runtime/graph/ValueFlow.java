package dev.ebb.runtime.graph;

import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A graph from each value in a pipeline's code to the values from which it is computed. */
final class ValueFlow {
  /** An operand, a parameter, a field or a method's result. */
  static final class Value {
    private final List<Value> inputs;
    private final List<Object> constants = new ArrayList<>();

    Value(List<Value> inputs) {
      this.inputs = new ArrayList<>(inputs);
    }

    Value() {
      this(List.of());
    }

    static Value ofConstant(Object constant) {
      var value = new Value();
      value.constants.add(constant);
      return value;
    }

    void addInput(Value input) {
      inputs.add(input);
    }

    /** Returns the constants that flow into this value, and the contents of such fields. */
    Stream<?> streamOrigins(Function<Field, Stream<?>> fieldReader) {
      var visited = new HashSet<Value>(List.of(this));
      var pending = new ArrayDeque<>(visited);
      while (!pending.isEmpty()) {
        pending.remove().inputs.stream().filter(visited::add).forEach(pending::add);
      }
      return visited.stream()
          .flatMap(value -> value.constants.stream())
          .flatMap(
              origin ->
                  origin instanceof Field field ? fieldReader.apply(field) : Stream.of(origin));
    }
  }

  /** {@code owner} is null for a method that a call may reach through another class. */
  record MethodId(@Nullable ClassDesc owner, String name, String descriptor) {
    static MethodId of(ClassDesc owner, String name, String descriptor) {
      // Every class has a toString, and most of those are unrelated.
      boolean isExact =
          name.equals("<init>") || name.startsWith("lambda$") || name.equals("toString");
      return new MethodId(isExact ? owner : null, name, descriptor);
    }
  }

  private record Parameter(MethodId method, int index) {}

  private final Map<Parameter, Value> parameters = new HashMap<>();
  private final Map<MethodId, Value> results = new HashMap<>();
  private final Map<Field, Value> fields = new HashMap<>();

  /** An instance method's receiver has {@code index} 0. */
  Value getParameter(MethodId method, int index) {
    return parameters.computeIfAbsent(new Parameter(method, index), _ -> new Value());
  }

  Value getResult(MethodId method) {
    return results.computeIfAbsent(method, _ -> new Value());
  }

  Value getField(Field field) {
    return fields.computeIfAbsent(field, Value::ofConstant);
  }

  /** Returns the first argument of all calls of {@code type}'s constructors. */
  Value getFirstConstructorArgument(ClassDesc type) {
    return new Value(
        parameters.keySet().stream()
            .filter(
                each ->
                    each.index == 1
                        && type.equals(each.method.owner)
                        && each.method.name.equals("<init>"))
            .map(parameters::get)
            .toList());
  }
}
