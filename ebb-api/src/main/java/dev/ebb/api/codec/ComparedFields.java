package dev.ebb.api.codec;

import dev.ebb.api.codec.FieldFlow.Call;
import dev.ebb.api.codec.FieldFlow.Mark;
import dev.ebb.api.codec.FieldFlow.Read;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the fields that a class's {@code equals}, {@code hashCode} and {@code compareTo} read. */
final class ComparedFields {
  private static final Set<String> METHOD_NAMES = Set.of("equals", "hashCode", "compareTo");

  private static final ClassValue<Boolean> ARE_LEAVES =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return BuiltInType.isImmutableLeaf(type)
              || (ClassFields.findProblem(type).isEmpty()
                  && listFlows(new ClassCode(type)).stream().allMatch(ComparedFields::readsLeaves));
        }
      };

  private ComparedFields() {}

  /**
   * Returns whether comparing the instances of {@code type} reads no object that may be in a cycle.
   */
  static boolean areLeaves(Class<?> type) {
    return ARE_LEAVES.get(type);
  }

  private static List<FieldFlow> listFlows(ClassCode code) {
    return code.getMethods().stream()
        .filter(method -> METHOD_NAMES.contains(method.methodName().stringValue()))
        .map(method -> FlowInterpreter.interpretMethod(code, method))
        .toList();
  }

  /** No cycle can pass through such a value, so it is complete once it is decoded. */
  private static boolean holdsOnlyLeaves(Type type, Set<Class<?>> visitedRecords) {
    return switch (type) {
      case Class<?> array when array.isArray() ->
          holdsOnlyLeaves(array.getComponentType(), visitedRecords);
      case Class<?> record when record.isRecord() ->
          !visitedRecords.add(record)
              || Arrays.stream(record.getRecordComponents())
                  .allMatch(
                      component -> holdsOnlyLeaves(component.getGenericType(), visitedRecords));
      case Class<?> other -> BuiltInType.isImmutableLeaf(other);
      case ParameterizedType container ->
          ClassFields.isJdkClass((Class<?>) container.getRawType())
              && Arrays.stream(container.getActualTypeArguments())
                  .allMatch(argument -> holdsOnlyLeaves(argument, visitedRecords));
      default -> false;
    };
  }

  /** Code that gets the object itself may read any of its fields. */
  private static boolean readsLeaves(FieldFlow flow) {
    return flow.streamSteps(Read.class)
            .allMatch(read -> holdsOnlyLeaves(read.field().getGenericType(), new HashSet<>()))
        && flow.streamSteps(Call.class)
            .noneMatch(
                call ->
                    call.arguments().aliases().contains(Mark.THIS)
                        || (call.receiver().aliases().contains(Mark.THIS)
                            && !call.name().equals("getClass")));
  }
}
