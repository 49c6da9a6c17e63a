package dev.ebb.api.codec;

import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a class's bytecode for the computed fields that a decoded instance would get wrong. */
final class DerivedFieldCheck {
  private record MethodCode(String name, List<Instruction> instructions) {
    boolean readsField(Field field) {
      return instructions.stream().anyMatch(each -> isAccess(each, Opcode.GETFIELD, field));
    }

    /** The assignment of a constant only resets a cache. */
    boolean computesField(Field field) {
      return streamSources(field)
          .anyMatch(
              source ->
                  !(source instanceof ConstantInstruction constant)
                      || (isConstructor() && !isZero(constant)));
    }

    boolean storesHash(Field field) {
      return name.equals("hashCode")
          ? computesField(field)
          : callsHashFunction()
              && streamSources(field)
                  .anyMatch(
                      source ->
                          source instanceof InvokeInstruction
                              || source instanceof OperatorInstruction);
    }

    /** Returns the instruction before each assignment of {@code field}. */
    Stream<Instruction> streamSources(Field field) {
      return IntStream.range(1, instructions.size())
          .filter(index -> isAccess(instructions.get(index), Opcode.PUTFIELD, field))
          .mapToObj(index -> instructions.get(index - 1));
    }

    /** Finds code such as {@code field = other.keySet()}, where both are fields of this object. */
    boolean storesView(Field field) {
      return IntStream.range(3, instructions.size())
          .anyMatch(
              index ->
                  isAccess(instructions.get(index), Opcode.PUTFIELD, field)
                      && instructions.get(index - 1) instanceof InvokeInstruction call
                      && call.owner().asInternalName().startsWith("java/util/")
                      && VIEW_METHODS.matcher(call.name().stringValue()).matches()
                      && instructions.get(index - 2) instanceof FieldInstruction source
                      && !source.name().equalsString(field.getName())
                      && instructions.get(index - 3).opcode() == Opcode.ALOAD_0);
    }

    /**
     * Finds {@code new TreeSet<>(comparator)} in a field's assignment or a record's constructor.
     */
    boolean storesComparator(Field field) {
      return IntStream.range(1, instructions.size() - 1)
          .anyMatch(
              index ->
                  instructions.get(index) instanceof InvokeInstruction call
                      && SORTED_CONTAINERS.stream()
                          .filter(field.getType()::isAssignableFrom)
                          .anyMatch(type -> isOwner(type, call))
                      && call.type().stringValue().endsWith("Ljava/util/Comparator;)V")
                      && !(instructions.get(index - 1) instanceof InvokeInstruction order
                          && order.typeSymbol().parameterCount() == 0
                          && order.name().stringValue().matches("(natural|reverse)Order"))
                      && (isAccess(instructions.get(index + 1), Opcode.PUTFIELD, field)
                          || (isConstructor() && field.getDeclaringClass().isRecord())));
    }

    Stream<InvokeInstruction> streamCalls() {
      return instructions.stream()
          .filter(InvokeInstruction.class::isInstance)
          .map(InvokeInstruction.class::cast);
    }

    boolean callsHashFunction() {
      return streamCalls()
          .anyMatch(call -> Set.of("hash", "hashCode").contains(call.name().stringValue()));
    }

    boolean isConstructor() {
      return name.equals(ConstantDescs.INIT_NAME);
    }
  }

  private static final Pattern VIEW_METHODS =
      Pattern.compile(
          "(unmodifiable|synchronized|descending|navigable)\\w+|keySet|values|entrySet|reversed|asList");

  private static final List<Class<?>> SORTED_CONTAINERS =
      List.of(TreeMap.class, TreeSet.class, PriorityQueue.class);

  private DerivedFieldCheck() {}

  /** Throws if the stored value of {@code field} would be wrong in a decoded instance. */
  static void checkStoredField(Field field, String path) {
    boolean isContainer =
        Iterable.class.isAssignableFrom(field.getType())
            || Map.class.isAssignableFrom(field.getType());
    if (isContainer
        && listMethods(field.getDeclaringClass()).stream()
            .anyMatch(method -> method.storesView(field))) {
      throw new UnsupportedTypeException(
          path,
          "it is a view of another field, and its copy would not follow that",
          "create the view in a method");
    }
    if (isContainer
        && listMethods(field.getDeclaringClass()).stream()
            .anyMatch(method -> method.storesComparator(field))) {
      throw ContainerKind.createComparatorException(path);
    }
    if (!field.getDeclaringClass().isRecord()) {
      checkHashCode(field, path);
    }
  }

  /** Throws if {@code field} caches a hash code, which another JVM may compute differently. */
  private static void checkHashCode(Field field, String path) {
    if ((field.getType() != int.class && field.getType() != Integer.class)
        || !ClassFields.overridesHashCode(field.getDeclaringClass())) {
      return;
    }
    List<MethodCode> methods = listMethods(field.getDeclaringClass());
    if (methods.stream()
            .anyMatch(method -> method.name.equals("hashCode") && method.readsField(field))
        && methods.stream().anyMatch(method -> method.storesHash(field))) {
      throw new UnsupportedTypeException(
          path, "it caches a hash code, which may differ between JVMs");
    }
  }

  private static boolean isAccess(Instruction instruction, Opcode opcode, Field field) {
    return instruction instanceof FieldInstruction access
        && access.opcode() == opcode
        && access.name().equalsString(field.getName());
  }

  private static boolean isOwner(Class<?> type, InvokeInstruction call) {
    return call.owner().asInternalName().equals(type.getName().replace('.', '/'));
  }

  private static boolean isZero(ConstantInstruction constant) {
    return constant.opcode() == Opcode.ACONST_NULL
        || (constant.constantValue() instanceof Number number && number.doubleValue() == 0);
  }

  private static List<MethodCode> listMethods(Class<?> type) {
    return ClassCode.readMethods(type).stream().map(DerivedFieldCheck::readMethod).toList();
  }

  private static MethodCode readMethod(MethodModel method) {
    return new MethodCode(
        method.methodName().stringValue(),
        method.code().stream()
            .flatMap(CodeModel::elementStream)
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .toList());
  }
}
