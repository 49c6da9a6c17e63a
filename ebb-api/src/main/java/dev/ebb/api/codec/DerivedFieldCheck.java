package dev.ebb.api.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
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
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a class's bytecode for the computed fields that a decoded instance would get wrong. */
final class DerivedFieldCheck {
  private record MethodCode(String name, boolean hasParameters, List<Instruction> instructions) {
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

    boolean callsHashFunction() {
      return instructions.stream()
          .anyMatch(
              each ->
                  each instanceof InvokeInstruction call
                      && Set.of("hash", "hashCode").contains(call.name().stringValue()));
    }

    boolean isConstructor() {
      return name.equals(ConstantDescs.INIT_NAME);
    }
  }

  private static final Pattern VIEW_METHODS =
      Pattern.compile(
          "(unmodifiable|synchronized|descending|navigable)\\w+|keySet|values|entrySet|reversed|asList");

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
    checkHashCode(field, path);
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

  /** Throws if the transient {@code field} gets its value from code that a decoder does not run. */
  static void checkOmittedField(Field field, boolean runsDefaultConstructor, String path) {
    List<MethodCode> writers =
        listMethods(field.getDeclaringClass()).stream()
            .filter(method -> method.computesField(field))
            .toList();
    boolean isInitialized =
        runsDefaultConstructor
            && writers.stream().anyMatch(method -> method.isConstructor() && !method.hasParameters);
    if (writers.stream()
        .anyMatch(
            method ->
                method.isConstructor()
                    ? !isInitialized
                    : method.hasParameters && !method.readsField(field))) {
      throw new UnsupportedTypeException(
          path,
          "it is transient, but gets its value from a constructor or a setter",
          "remove the modifier, or compute the field at its first use");
    }
  }

  private static boolean isAccess(Instruction instruction, Opcode opcode, Field field) {
    return instruction instanceof FieldInstruction access
        && access.opcode() == opcode
        && access.name().equalsString(field.getName());
  }

  private static boolean isZero(ConstantInstruction constant) {
    return constant.opcode() == Opcode.ACONST_NULL
        || (constant.constantValue() instanceof Number number && number.doubleValue() == 0);
  }

  /** A class that was generated at run time has no file. */
  private static List<MethodCode> listMethods(Class<?> type) {
    try (InputStream file =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return file == null
          ? List.of()
          : ClassFile.of().parse(file.readAllBytes()).methods().stream()
              .map(DerivedFieldCheck::readMethod)
              .toList();
    } catch (IOException e) {
      throw new LinkageError("cannot read the class file of " + type.getName(), e);
    }
  }

  private static MethodCode readMethod(MethodModel method) {
    return new MethodCode(
        method.methodName().stringValue(),
        method.methodTypeSymbol().parameterCount() > 0,
        method.code().stream()
            .flatMap(CodeModel::elementStream)
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .toList());
  }
}
