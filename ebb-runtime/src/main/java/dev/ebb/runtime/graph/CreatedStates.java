package dev.ebb.runtime.graph;

import dev.ebb.cluster.metadata.Layout.StateDescriptor;
import dev.ebb.runtime.graph.ValueFlow.MethodId;
import dev.ebb.runtime.graph.ValueFlow.Value;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the constants from which a function forms the names of the descriptors that its calls
 * create: literals, templates such as {@code count-*}, and the values of fields and captured
 * variables. If a later version lacks one, it may no longer reach those states.
 */
final class CreatedStates {
  /** A larger container holds data, and not names. */
  private static final int MAX_ELEMENT_COUNT = 100;

  private CreatedStates() {}

  /**
   * Returns {@link dev.ebb.cluster.metadata.StageOutline#createdStates}.
   *
   * @param ownersByMethod the methods that the function can reach
   * @param objects the objects that it can reach
   */
  static List<String> listNameConstants(
      Map<MethodModel, Class<?>> ownersByMethod, Set<Object> objects) {
    var flow = new ValueFlow();
    ownersByMethod.forEach((method, owner) -> MethodInterpreter.addMethod(flow, owner, method));
    objects.stream()
        .filter(object -> object.getClass().isHidden() && !object.getClass().getModule().isNamed())
        .flatMap(lambda -> StateFinder.describeLambda(lambda).stream())
        .forEach(lambda -> addCapturedValues(flow, lambda));
    var names = new TreeSet<String>();
    for (var kind : StateFinder.KINDS_BY_DESCRIPTOR_TYPE.entrySet()) {
      flow.getFirstConstructorArgument(ClassDesc.of(kind.getKey().getName()))
          .streamOrigins(field -> readFields(field, objects))
          .flatMap(CreatedStates::expandContainer)
          .flatMap(CreatedStates::formatConstant)
          .forEach(constant -> names.add(StateDescriptor.formatName(kind.getValue(), constant)));
    }
    return List.copyOf(names);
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

  private static Stream<?> readFields(Field field, Set<Object> objects) {
    return Modifier.isStatic(field.getModifiers())
        ? Stream.ofNullable(StateFinder.readField(field, null))
        : objects.stream()
            .filter(field.getDeclaringClass()::isInstance)
            .flatMap(owner -> Stream.ofNullable(StateFinder.readField(field, owner)));
  }

  private static Stream<?> expandContainer(Object origin) {
    List<?> elements = StateFinder.listElements(origin).limit(MAX_ELEMENT_COUNT + 1).toList();
    return elements.isEmpty() || elements.size() > MAX_ELEMENT_COUNT
        ? Stream.of(origin)
        : elements.stream();
  }

  private static Stream<String> formatConstant(@Nullable Object constant) {
    return switch (constant) {
      case Enum<?> variant -> Stream.of(variant.name());
      case String _, Integer _, Long _ -> Stream.of(String.valueOf(constant));
      case null, default -> Stream.empty();
    };
  }
}
