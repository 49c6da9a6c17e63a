package dev.ebb.runtime.graph;

import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.runtime.graph.ValueFlow.MethodId;
import dev.ebb.runtime.graph.ValueFlow.Operation;
import dev.ebb.runtime.graph.ValueFlow.Value;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the expressions by which a function forms the names of the descriptors that its calls
 * create, such as {@code count-currency(*)}. Only the same expression is known to give the same
 * names, so a later version that lacks one may no longer reach those states.
 */
final class CreatedStates {
  /** A larger container holds data, and not names. */
  private static final int MAX_ELEMENT_COUNT = 100;

  /**
   * A name that may depend on more, most of them unrelated, is described by its constants alone.
   */
  private static final int MAX_OPERATION_COUNT = 200;

  /** An operation with more combinations of operands has one expression for all of them. */
  private static final int MAX_ALTERNATIVE_COUNT = 256;

  private static final int MAX_EXPRESSION_LENGTH = 200;

  /** Stands for a value from outside the function, such as its record. */
  private static final String UNKNOWN = "*";

  private final Set<Object> objects;
  private final Map<Operation, Boolean> cyclicFlags = new HashMap<>();
  private final Map<Operation, List<String>> expressionsByOperation = new HashMap<>();

  private CreatedStates(Set<Object> objects) {
    this.objects = objects;
  }

  /**
   * Returns {@link dev.ebb.cluster.metadata.StageOutline#createdStates}.
   *
   * @param ownersByMethod the methods that the function can reach
   * @param objects the objects that it can reach
   */
  static List<String> listNameExpressions(
      Map<MethodModel, Class<?>> ownersByMethod, Set<Object> objects) {
    var flow = new ValueFlow();
    ownersByMethod.forEach((method, owner) -> MethodInterpreter.addMethod(flow, owner, method));
    objects.stream()
        .filter(object -> object.getClass().isHidden() && !object.getClass().getModule().isNamed())
        .flatMap(lambda -> StateFinder.describeLambda(lambda).stream())
        .forEach(lambda -> addCapturedValues(flow, lambda));
    var states = new CreatedStates(objects);
    var names = new TreeSet<String>();
    StateFinder.KINDS_BY_DESCRIPTOR_TYPE.forEach(
        (type, kind) -> {
          for (Value name : flow.listFirstConstructorArguments(ClassDesc.of(type.getName()))) {
            states
                .describeName(name)
                .forEach(each -> names.add(StateDescriptor.formatName(kind, each)));
          }
        });
    return List.copyOf(names);
  }

  private Stream<String> describeName(Value name) {
    var operations = new HashSet<Operation>();
    Set<Object> constants =
        name.findSources(
            operation -> {
              operations.add(operation);
              return true;
            });
    return operations.size() <= MAX_OPERATION_COUNT
        ? listExpressions(name).stream()
        : constants.stream()
            .filter(source -> !(source instanceof Number))
            .flatMap(
                source -> source instanceof Field field ? readFields(field) : Stream.of(source))
            .flatMap(CreatedStates::formatContents);
  }

  /** A cyclic operation has no finite expression, and so stands for its operands. */
  private SortedSet<String> listExpressions(Value value) {
    var expressions = new TreeSet<String>();
    value
        .findSources(operation -> cyclicFlags.computeIfAbsent(operation, Operation::isCyclic))
        .forEach(source -> formatSource(source).forEach(expressions::add));
    return expressions.isEmpty() ? new TreeSet<>(Set.of(UNKNOWN)) : expressions;
  }

  private Stream<String> formatSource(Object source) {
    return switch (source) {
      case Operation operation -> {
        // The recursion rules out computeIfAbsent.
        List<String> expressions = expressionsByOperation.get(operation);
        if (expressions == null) {
          expressions = formatOperation(operation).toList();
          expressionsByOperation.put(operation, expressions);
        }
        yield expressions.stream();
      }
      case Field field -> {
        List<String> contents = readFields(field).flatMap(CreatedStates::formatContents).toList();
        yield contents.isEmpty() && !Modifier.isStatic(field.getModifiers())
            ? Stream.of(UNKNOWN + "." + field.getName())
            : contents.stream();
      }
      default -> formatContents(source);
    };
  }

  private Stream<String> formatOperation(Operation operation) {
    List<List<String>> combinations = List.of(List.of());
    for (Value operand : operation.operands()) {
      Set<String> expressions = listExpressions(operand);
      Set<String> choices =
          combinations.size() * expressions.size() > MAX_ALTERNATIVE_COUNT
              ? Set.of(shortenExpression(String.join("|", expressions)))
              : expressions;
      combinations =
          combinations.stream()
              .flatMap(
                  earlier ->
                      choices.stream()
                          .map(
                              choice ->
                                  Stream.concat(earlier.stream(), Stream.of(choice)).toList()))
              .toList();
    }
    return combinations.stream()
        .map(
            operands ->
                operation.isTemplate()
                    ? operation
                        .name()
                        .replace("%", "%%")
                        .replace("\1", "%s")
                        .formatted(operands.toArray())
                    : operation.name() + "(" + String.join(", ", operands) + ")")
        .map(CreatedStates::shortenExpression);
  }

  private static String shortenExpression(String expression) {
    return expression.length() <= MAX_EXPRESSION_LENGTH
        ? expression
        : expression.substring(0, MAX_EXPRESSION_LENGTH / 2)
            + "..."
            + Integer.toHexString(expression.hashCode());
  }

  private static void addCapturedValues(ValueFlow flow, SerializedLambda lambda) {
    var body =
        MethodId.of(
            ClassDesc.ofInternalName(lambda.getImplClass()),
            lambda.getImplMethodName(),
            lambda.getImplMethodSignature());
    for (int index = 0; index < lambda.getCapturedArgCount(); index++) {
      Object captured = lambda.getCapturedArg(index);
      if (captured != null) {
        flow.getParameter(body, index).addInput(Value.ofConstant(captured));
      }
    }
  }

  private Stream<?> readFields(Field field) {
    return Modifier.isStatic(field.getModifiers())
        ? Stream.ofNullable(StateFinder.readField(field, null))
        : objects.stream()
            .filter(field.getDeclaringClass()::isInstance)
            .flatMap(owner -> Stream.ofNullable(StateFinder.readField(field, owner)));
  }

  private static Stream<String> formatContents(Object origin) {
    List<?> elements = StateFinder.listElements(origin).limit(MAX_ELEMENT_COUNT + 1).toList();
    return elements.isEmpty() || elements.size() > MAX_ELEMENT_COUNT
        ? formatConstant(origin)
        : elements.stream().flatMap(CreatedStates::formatConstant);
  }

  private static Stream<String> formatConstant(@Nullable Object constant) {
    return switch (constant) {
      case Enum<?> variant -> Stream.of(variant.name());
      case String _, Integer _, Long _ -> Stream.of(String.valueOf(constant));
      case null, default -> Stream.empty();
    };
  }
}
