package dev.ebb.api.codec;

import dev.ebb.api.codec.FieldFlow.Branch;
import dev.ebb.api.codec.FieldFlow.Mark;
import dev.ebb.api.compat.CodecRules;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows values through a class's bytecode, to find the fields that a decoded instance would get
 * wrong. Unlike {@link DerivedFieldCheck}, it refuses classes that earlier releases have accepted,
 * so their codecs must still work.
 */
final class FieldFlowCheck {
  /** The parts of an {@link UnsupportedTypeException}. */
  record Refusal(String path, String problem, String remedy) {
    /** Returns false if the running version is from a release that has accepted the field. */
    boolean appliesToCurrentVersion() {
      return problem.equals(UNANNOTATED_PROBLEM)
          ? CodecRules.requiresDiscardable()
          : !CodecRules.isFourthRelease();
    }

    UnsupportedTypeException createException() {
      return new UnsupportedTypeException(path, problem, remedy);
    }
  }

  private static final String UNANNOTATED_PROBLEM = "it is transient, so its value would be lost";

  private static final Set<Class<?>> HASH_TYPES =
      Set.of(int.class, Integer.class, long.class, Long.class);

  private final ClassCode code;
  private final List<Field> storedFields;
  private final Lazy<List<FieldFlow>> flows;

  private FieldFlowCheck(Class<?> type, List<Field> storedFields) {
    this.storedFields = storedFields;
    code = new ClassCode(type);
    flows = new Lazy<>(() -> listFlows(type));
  }

  /** Returns why the {@code storedFields} do not describe an instance of {@code type}. */
  static Optional<Refusal> findRefusal(Class<?> type, List<Field> storedFields, String path) {
    var check = new FieldFlowCheck(type, storedFields);
    return check.code.getFields().stream()
        .flatMap(field -> check.checkField(field, path + "." + field.getName()).stream())
        .findFirst();
  }

  private Optional<Refusal> checkField(Field field, String path) {
    if (isContainer(field)
        && code.getFields().size() > 1
        && !field.getDeclaringClass().isRecord()
        && flows.get().stream().anyMatch(flow -> storesView(flow, field))) {
      return Optional.of(
          new Refusal(
              path,
              "it is a view of another field, and its copy would not follow that",
              "create the view in a method"));
    }
    if (storedFields.contains(field)) {
      return Optional.of(
              new Refusal(
                  path,
                  "it caches a hash code, which may differ between JVMs",
                  "make it transient and @Discardable, and compute it at its first use"))
          .filter(_ -> cachesHashCode(field));
    }
    return Optional.of(
            new Refusal(
                path,
                UNANNOTATED_PROBLEM,
                "remove the modifier, or add @Discardable if it is a cache or a buffer"))
        .filter(_ -> !field.isAnnotationPresent(Discardable.class));
  }

  /**
   * A private method counts only within its callers. Only constructors assign a record's fields.
   */
  private List<FieldFlow> listFlows(Class<?> type) {
    var methods = new ArrayList<>(code.getMethods());
    if (type.isRecord()) {
      methods.removeIf(method -> !method.methodName().equalsString(ConstantDescs.INIT_NAME));
    }
    List<FieldFlow> all =
        methods.stream().map(method -> FlowInterpreter.interpretMethod(code, method)).toList();
    var entryFlows = new ArrayList<FieldFlow>();
    for (int index = 0; index < methods.size(); index++) {
      MethodModel method = methods.get(index);
      if (!method.flags().has(AccessFlag.PRIVATE)
          || all.stream().noneMatch(flow -> flow.calledMethods().contains(method))) {
        entryFlows.add(all.get(index));
      }
    }
    return entryFlows;
  }

  /**
   * One object in two fields is decoded as one only if they declare the same type. Only a
   * constructor shows a lasting view, and not if it chooses among its parameters.
   */
  private boolean storesView(FieldFlow flow, Field field) {
    if (!flow.isConstructor()) {
      return false;
    }
    boolean hasBranch = flow.streamSteps(Branch.class).findAny().isPresent();
    for (Field other : storedFields) {
      if (other.equals(field)) {
        continue;
      }
      var aliases = new ArrayList<Object>(List.of(other));
      flow.streamValues(other).forEach(value -> aliases.addAll(value.aliases()));
      boolean copiesAlias =
          !(storedFields.contains(field) && field.getGenericType().equals(other.getGenericType()));
      if (flow.streamValues(field)
          .filter(value -> !(hasBranch && value.sources().contains(Mark.PARAMETER)))
          .anyMatch(
              value ->
                  !Collections.disjoint(aliases, value.viewedAliases())
                      || (copiesAlias && !Collections.disjoint(aliases, value.aliases())))) {
        return true;
      }
    }
    return false;
  }

  /** A hash is data, such as a checksum or a bucket, unless {@code hashCode} reads only it. */
  private boolean cachesHashCode(Field field) {
    return HASH_TYPES.contains(field.getType())
        && storedFields.size() > 1
        && code.getMethods().stream()
            .filter(method -> method.methodName().equalsString("hashCode"))
            .limit(1)
            .map(method -> FlowInterpreter.interpretMethod(code, method))
            .anyMatch(
                flow ->
                    storedFields.stream().filter(flow::readsField).toList().equals(List.of(field)))
        && flows.get().stream()
            .flatMap(flow -> flow.streamValues(field))
            .anyMatch(value -> value.sources().contains(Mark.HASH_CODE));
  }

  private static boolean isContainer(Field field) {
    return Iterable.class.isAssignableFrom(field.getType())
        || Map.class.isAssignableFrom(field.getType());
  }
}
