package dev.ebb.json;

import static java.lang.invoke.MethodType.methodType;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The form in which a producer writes a record: the order of its members, and all the bytes between
 * their values. A union's tag is among those bytes.
 */
record ObjectLayout(RecordReader.Variant variant, List<Member> members, Literal suffix) {
  /** A value, and the bytes since the previous one. */
  record Member(Literal prefix, Field field) {}

  Literal getFirstLiteral() {
    return members.isEmpty() ? suffix : members.getFirst().prefix;
  }

  /** Returns a reader without loops or lookups, which fails for an object of any other layout. */
  ValueReader compileReader() {
    try (InputStream template = CompiledReader.class.getResourceAsStream("CompiledReader.class")) {
      return (ValueReader)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(
                  Objects.requireNonNull(template).readAllBytes(),
                  createReader(),
                  /* initialize= */ true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (IOException | ReflectiveOperationException e) {
      throw new LinkageError("cannot define a JSON reader", e);
    }
  }

  private MethodHandle createReader() throws ReflectiveOperationException {
    var steps = new ArrayList<MethodHandle>();
    for (Member member : members) {
      steps.add(createStep(member.prefix, findValueReader(member.field)));
    }
    MethodHandle factory =
        createFactory(steps.stream().<Class<?>>map(step -> step.type().returnType()).toList());
    steps.add(createStep(suffix, findScannerMethod("hasFailed", boolean.class)));
    MethodHandle checkedFactory =
        MethodHandles.guardWithTest(
            MethodHandles.dropArguments(
                MethodHandles.identity(boolean.class), 0, factory.type().parameterList()),
            MethodHandles.empty(factory.type().appendParameterTypes(boolean.class)),
            MethodHandles.dropArguments(factory, members.size(), boolean.class));
    // filterArguments applies its filters from left to right, which is the order of the members.
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(checkedFactory, 0, steps.toArray(MethodHandle[]::new)),
        methodType(Object.class, JsonScanner.class),
        new int[steps.size()]);
  }

  /** Returns a handle that takes the value of each member, and returns the record. */
  private MethodHandle createFactory(List<Class<?>> valueTypes) {
    List<Field> memberFields = members.stream().map(Member::field).toList();
    MethodHandle constructor = variant.constructor();
    var memberIndexes = new ArrayList<Integer>();
    for (Field component : variant.components()) {
      if (memberFields.contains(component)) {
        memberIndexes.add(memberFields.indexOf(component));
      } else {
        constructor =
            MethodHandles.insertArguments(constructor, memberIndexes.size(), new Object[1]);
      }
    }
    List<Class<?>> argumentTypes = memberIndexes.stream().<Class<?>>map(valueTypes::get).toList();
    return MethodHandles.permuteArguments(
        constructor.asType(methodType(Object.class, argumentTypes)),
        methodType(Object.class, valueTypes),
        memberIndexes.stream().mapToInt(Integer::intValue).toArray());
  }

  private static MethodHandle createStep(Literal prefix, MethodHandle valueReader)
      throws ReflectiveOperationException {
    return MethodHandles.filterReturnValue(
        MethodHandles.lookup()
            .bind(prefix, "consumeFrom", methodType(JsonScanner.class, JsonScanner.class)),
        valueReader);
  }

  private static MethodHandle findValueReader(Field field) throws ReflectiveOperationException {
    boolean isPrimitive = field.type() instanceof Class<?> type && type.isPrimitive();
    if (!isPrimitive) {
      return MethodHandles.lookup()
          .bind(field, "readNullable", methodType(Object.class, JsonScanner.class));
    }
    return switch (field.kind()) {
      case INT -> findScannerMethod("readInt", int.class);
      case LONG -> findScannerMethod("readLong", long.class);
      case DOUBLE -> findScannerMethod("readDouble", double.class);
      case OBJECT -> findScannerMethod("readBoolean", boolean.class);
      case UNKNOWN ->
          findScannerMethod("skipValue", void.class)
              .asType(methodType(int.class, JsonScanner.class));
    };
  }

  private static MethodHandle findScannerMethod(String name, Class<?> returnType)
      throws ReflectiveOperationException {
    return MethodHandles.lookup().findVirtual(JsonScanner.class, name, methodType(returnType));
  }
}
