package dev.ebb.runtime.graph;

import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A graph from each value in a pipeline's code to the values from which it is computed. */
final class ValueFlow {
  /** An operand, a parameter, a field or a method's result. It is any of its sources. */
  static final class Value {
    private final List<Value> inputs;

    /** A constant, a {@link Field} or an {@link Operation}, if it has a source of its own. */
    private @Nullable Object source;

    Value(List<Value> inputs) {
      this.inputs = new ArrayList<>(inputs);
    }

    Value() {
      this(List.of());
    }

    static Value ofConstant(Object constant) {
      var value = new Value();
      value.source = constant;
      return value;
    }

    static Value ofOperation(String name, List<Value> operands) {
      return ofConstant(new Operation(name, /* isTemplate= */ false, operands));
    }

    static Value ofTemplate(String template, List<Value> operands) {
      return ofConstant(new Operation(template, /* isTemplate= */ true, operands));
    }

    void addInput(Value input) {
      inputs.add(input);
    }

    /**
     * Returns the constants, fields and operations that reach this value unchanged, or through the
     * operations that {@code isTransparent} accepts.
     */
    Set<Object> findSources(Predicate<Operation> isTransparent) {
      var sources = new HashSet<>();
      var visited = new HashSet<Value>(List.of(this));
      var pending = new ArrayDeque<>(visited);
      while (!pending.isEmpty()) {
        Value value = pending.remove();
        value.inputs.stream().filter(visited::add).forEach(pending::add);
        if (value.source instanceof Operation operation && isTransparent.test(operation)) {
          operation.operands.stream().filter(visited::add).forEach(pending::add);
          if (operation.isTemplate) {
            sources.add(operation.name.replace('\1', '*'));
          }
        } else if (value.source != null) {
          sources.add(value.source);
        }
      }
      return sources;
    }
  }

  /**
   * A call, an operator or a concatenation.
   *
   * @param name for a concatenation, its text with the character 1 in place of each operand
   */
  record Operation(String name, boolean isTemplate, List<Value> operands) {
    /** Returns whether its result can reach its own operands, as through a field. */
    boolean isCyclic() {
      return new Value(operands).findSources(other -> !equals(other)).contains(this);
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

  /** Returns the first parameter of each constructor of {@code type} that is called. */
  List<Value> listFirstConstructorArguments(ClassDesc type) {
    return parameters.keySet().stream()
        .filter(
            each ->
                each.index == 1
                    && type.equals(each.method.owner)
                    && each.method.name.equals("<init>"))
        .map(parameters::get)
        .toList();
  }
}
