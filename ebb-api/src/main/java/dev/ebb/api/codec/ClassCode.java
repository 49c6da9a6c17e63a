package dev.ebb.api.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The fields and the bytecode of a class, with those that it inherits from outside the JDK. */
final class ClassCode {
  private final List<ClassDesc> owners;
  private final List<Field> fields;

  /** An overriding method comes first. */
  private final List<MethodModel> methods;

  ClassCode(Class<?> type) {
    List<Class<?>> hierarchy =
        Stream.<Class<?>>iterate(type, each -> !ClassFields.isJdkClass(each), Class::getSuperclass)
            .toList();
    owners = hierarchy.stream().map(each -> ClassDesc.of(each.getName())).toList();
    fields = ClassFields.listInstanceFields(type);
    methods = hierarchy.stream().flatMap(each -> readMethods(each).stream()).toList();
  }

  /** A class that was generated at run time has no file. */
  static List<MethodModel> readMethods(Class<?> type) {
    try (InputStream file =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return file == null ? List.of() : ClassFile.of().parse(file.readAllBytes()).methods();
    } catch (IOException e) {
      throw new LinkageError("cannot read the class file of " + type.getName(), e);
    }
  }

  List<Field> getFields() {
    return fields;
  }

  List<MethodModel> getMethods() {
    return methods;
  }

  Optional<Field> findField(FieldInstruction access) {
    return fields.reversed().stream()
        .filter(field -> access.name().equalsString(field.getName()))
        .filter(_ -> owners.contains(access.owner().asSymbol()))
        .findFirst();
  }

  /** Finds the code that a call runs. Only a virtual call reaches a subclass of {@code owner}. */
  Optional<MethodModel> findMethod(
      ClassDesc owner, String name, String descriptor, boolean isVirtual) {
    int ownerIndex = owners.indexOf(owner);
    return methods.stream()
        .filter(method -> ownerIndex >= 0 && method.code().isPresent())
        .filter(
            method ->
                method.methodName().equalsString(name)
                    && method.methodType().equalsString(descriptor))
        .filter(method -> isVirtual || owners.indexOf(getOwner(method)) >= ownerIndex)
        .findFirst();
  }

  private static ClassDesc getOwner(MethodModel method) {
    return method.parent().orElseThrow().thisClass().asSymbol();
  }
}
