package dev.ebb.api.codec;

import dev.ebb.api.codec.FieldFlow.Call;
import dev.ebb.api.codec.FieldFlow.Mark;
import dev.ebb.api.codec.FieldFlow.Read;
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

  /** Returns whether comparing the instances of {@code type} reads no other object's fields. */
  static boolean areLeaves(Class<?> type) {
    return ARE_LEAVES.get(type);
  }

  static List<FieldFlow> listFlows(ClassCode code) {
    return code.getMethods().stream()
        .filter(method -> METHOD_NAMES.contains(method.methodName().stringValue()))
        .map(method -> FlowInterpreter.interpretMethod(code, method))
        .toList();
  }

  /** Code that gets the object itself may read any of its fields. */
  private static boolean readsLeaves(FieldFlow flow) {
    return flow.streamSteps(Read.class)
            .allMatch(read -> BuiltInType.isImmutableLeaf(read.field().getType()))
        && flow.streamSteps(Call.class)
            .noneMatch(
                call ->
                    call.arguments().aliases().contains(Mark.THIS)
                        || (call.receiver().aliases().contains(Mark.THIS)
                            && !call.name().equals("getClass")));
  }
}
