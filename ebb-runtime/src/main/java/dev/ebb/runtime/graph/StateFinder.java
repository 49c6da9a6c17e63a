package dev.ebb.runtime.graph;

import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the state descriptors that a stage's function can reach, since a stage does not declare
 * them. It follows the function's calls, and the fields that they read. It takes every branch.
 *
 * <p>It skips the code of libraries, which are the packages in which it meets no use of Ebb's API,
 * and assumes that they read all their fields and call all methods of their interfaces.
 */
public final class StateFinder {
  static final Map<Class<?>, String> KINDS_BY_DESCRIPTOR_TYPE =
      Map.of(
          ValueState.Descriptor.class, "value",
          ListState.Descriptor.class, "list",
          MapState.Descriptor.class, "map",
          SortedMapState.Descriptor.class, "sorted",
          BlobState.Descriptor.class, "blob");
  static final Set<Class<?>> DESCRIPTOR_TYPES = KINDS_BY_DESCRIPTOR_TYPE.keySet();

  /** With {@link #MAX_ELEMENT_COUNT}, this bounds the search in a function's data. */
  private static final int MAX_DEPTH = 8;

  private static final int MAX_ELEMENT_COUNT = 1000;

  private record Signature(String name, String descriptor) {
    static Signature of(MethodModel method) {
      return new Signature(method.methodName().stringValue(), method.methodType().stringValue());
    }

    static Signature of(Method method) {
      return new Signature(
          method.getName(),
          MethodType.methodType(method.getReturnType(), method.getParameterTypes())
              .toMethodDescriptorString());
    }
  }

  /** Runs the steps that depend on a member, once some reachable code uses that member. */
  private final class Usage<K> {
    private final Set<K> usedMembers = new HashSet<>();
    private final Map<K, List<Runnable>> waitingSteps = new HashMap<>();

    void markUsed(K member) {
      if (usedMembers.add(member)) {
        steps.addAll(waitingSteps.getOrDefault(member, List.of()));
      }
    }

    void runWhenUsed(K member, Runnable step) {
      if (usedMembers.contains(member)) {
        steps.add(step);
      } else {
        waitingSteps.computeIfAbsent(member, _ -> new ArrayList<>()).add(step);
      }
    }
  }

  private final CodeReader reader = new CodeReader();
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final Usage<Signature> virtualCalls = new Usage<>();
  private final Usage<Field> fieldReads = new Usage<>();
  private final Set<Object> descriptors = new LinkedHashSet<>();
  private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Class<?>> instantiatedClasses = new HashSet<>();
  private final Map<MethodModel, Class<?>> ownersByMethod = new HashMap<>();
  private final Set<String> scannedPackages = new HashSet<>();

  StateFinder(Object function) {
    markCalled(KeyedProcessFunction.class);
    visitObject(function, 0);
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  /** Returns the descriptors in the fields and constants that {@code function} can read. */
  public static List<Object> findDescriptors(Object function) {
    return new StateFinder(function).listDescriptors();
  }

  List<Object> listDescriptors() {
    return List.copyOf(descriptors);
  }

  /** See {@link CreatedStates}. */
  List<String> listCreatedStates() {
    return CreatedStates.listNameExpressions(ownersByMethod, visitedObjects);
  }

  private void visitObject(@Nullable Object object, int depth) {
    if (object == null) {
      return;
    }
    Class<?> type = object.getClass();
    if (DESCRIPTOR_TYPES.contains(type)) {
      descriptors.add(object);
    } else if (depth < MAX_DEPTH && !(object instanceof Codec) && visitedObjects.add(object)) {
      listElements(object).limit(MAX_ELEMENT_COUNT).forEach(each -> visitObject(each, depth + 1));
      if (!type.getModule().isNamed()) {
        addInstantiatedClass(type);
        visitFields(object, depth);
      }
      if (type.isHidden() && !type.getModule().isNamed()) {
        visitLambda(object);
      }
    }
  }

  /** The fields of the JDK's containers are not accessible. */
  static Stream<?> listElements(Object object) {
    return switch (object) {
      case Object[] array -> Arrays.stream(array);
      case Object _ when !object.getClass().getModule().isNamed() -> Stream.empty();
      case Collection<?> collection -> collection.stream();
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream();
      case AtomicReference<?> reference -> Stream.ofNullable(reference.get());
      default -> Stream.empty();
    };
  }

  private void visitFields(Object object, int depth) {
    for (Class<?> type : Reflection.listSupertypes(object.getClass())) {
      boolean isScanned = findCode(type).isPresent();
      for (Field field : Reflection.listFields(type)) {
        if (!Modifier.isStatic(field.getModifiers())) {
          fieldReads.runWhenUsed(field, () -> visitField(field, object, depth + 1));
          if (!isScanned) {
            fieldReads.markUsed(field);
          }
        }
      }
    }
  }

  private void visitField(Field field, @Nullable Object owner, int depth) {
    Object value = readField(field, owner);
    if (value != null && value.getClass().isHidden() && value.getClass().getModule().isNamed()) {
      // A lambda of the JDK, such as the result of andThen, does not show the ones that it calls.
      visitLambdasOfType(field.getDeclaringClass().getNestHost(), value);
    }
    visitObject(value, depth);
  }

  /** Unless {@code InspectionClassLoader} has loaded it, it may be any lambda of its type. */
  private void visitLambda(Object lambda) {
    Class<?> host = lambda.getClass().getNestHost();
    Optional<SerializedLambda> description = describeLambda(lambda);
    if (description.isPresent()) {
      SerializedLambda found = description.get();
      visitCall(
          host,
          ClassDesc.ofInternalName(found.getImplClass()),
          new Signature(found.getImplMethodName(), found.getImplMethodSignature()));
    } else {
      visitLambdasOfType(host, lambda);
    }
  }

  private void visitLambdasOfType(Class<?> host, Object lambda) {
    List<String> interfaces =
        Arrays.stream(lambda.getClass().getInterfaces()).map(Class::descriptorString).toList();
    for (Class<?> member : host.getNestMembers()) {
      for (MethodModel method : listMethods(member)) {
        for (CodeElement element : listInstructions(method)) {
          if (element instanceof InvokeDynamicInstruction site
              && interfaces.contains(site.typeSymbol().returnType().descriptorString())) {
            visitInstruction(member, site);
          }
        }
      }
    }
  }

  static Optional<SerializedLambda> describeLambda(Object lambda) {
    try {
      Method replacer = lambda.getClass().getDeclaredMethod("writeReplace");
      replacer.setAccessible(true);
      return Optional.of((SerializedLambda) replacer.invoke(lambda));
    } catch (NoSuchMethodException _) {
      return Optional.empty();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot inspect " + lambda.getClass().getName(), e);
    }
  }

  private void addInstantiatedClass(Class<?> type) {
    if (!instantiatedClasses.add(type)) {
      return;
    }
    List<Class<?>> supertypes = Reflection.listSupertypes(type);
    if (supertypes.stream().noneMatch(supertype -> findCode(supertype).isPresent())) {
      return;
    }
    for (Class<?> supertype : supertypes) {
      if (findCode(supertype).isEmpty()) {
        markCalled(supertype);
      }
      for (MethodModel method : listMethods(supertype)) {
        if (!method.flags().has(AccessFlag.STATIC)) {
          virtualCalls.runWhenUsed(Signature.of(method), () -> visitMethod(supertype, method));
        }
      }
    }
  }

  private void markCalled(Class<?> type) {
    try {
      Arrays.stream(type.getDeclaredMethods()).map(Signature::of).forEach(virtualCalls::markUsed);
    } catch (NoClassDefFoundError _) {
      // A library's class may have methods for an optional dependency, which the jar lacks.
    }
  }

  private void visitMethod(Class<?> owner, MethodModel method) {
    if (ownersByMethod.putIfAbsent(method, owner) == null) {
      CodeElement previous = null;
      for (CodeElement element : listInstructions(method)) {
        visitInstruction(owner, element);
        // In Kind.CARD.total, the previous instruction names the only receiver.
        if (hasOpcode(element, Opcode.GETFIELD) && !hasOpcode(previous, Opcode.GETSTATIC)) {
          visitEnumConstants(owner, (FieldInstruction) element);
        }
        previous = element instanceof Instruction ? element : previous;
      }
    }
  }

  private static boolean hasOpcode(@Nullable CodeElement element, Opcode opcode) {
    return element instanceof Instruction instruction && instruction.opcode() == opcode;
  }

  /** The constant whose field is read may come from a record, from state or from valueOf. */
  private void visitEnumConstants(Class<?> caller, FieldInstruction access) {
    if (mayHoldDescriptor(access.typeSymbol())) {
      Reflection.loadSupertypes(caller, access.owner().asSymbol()).stream()
          .filter(Class::isEnum)
          .flatMap(type -> Reflection.listFields(type).stream())
          .filter(Field::isEnumConstant)
          .forEach(constant -> steps.add(() -> visitField(constant, null, 0)));
    }
  }

  private void visitInstruction(Class<?> caller, CodeElement element) {
    switch (element) {
      case FieldInstruction access
          when access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.GETSTATIC ->
          visitFieldRead(caller, access);
      case InvokeInstruction call ->
          visitCall(
              caller,
              call.owner().asSymbol(),
              new Signature(call.name().stringValue(), call.type().stringValue()));
      case InvokeDynamicInstruction site -> {
        for (var argument : site.bootstrapArgs()) {
          if (argument instanceof DirectMethodHandleDesc handle) {
            visitCall(
                caller,
                handle.owner(),
                new Signature(handle.methodName(), handle.lookupDescriptor()));
          }
        }
      }
      default -> {}
    }
  }

  /** Visits the declared method, and its overrides in the classes that have instances. */
  private void visitCall(Class<?> caller, ClassDesc ownerName, Signature signature) {
    List<Class<?>> owners = Reflection.loadSupertypes(caller, ownerName);
    boolean isVirtual = true;
    for (Class<?> owner : owners) {
      for (MethodModel method : listMethods(owner)) {
        if (Signature.of(method).equals(signature)) {
          steps.add(() -> visitMethod(owner, method));
          isVirtual &= !method.flags().has(AccessFlag.PRIVATE);
        }
      }
    }
    if (signature.name.equals("<init>")) {
      owners.stream().limit(1).forEach(this::addInstantiatedClass);
    } else if (isVirtual) {
      virtualCalls.markUsed(signature);
      owners.stream().limit(1).forEach(owner -> addPossibleReceivers(caller, owner));
    }
  }

  /** The receiver of a call may come from a record or from state, where no instance is visible. */
  private void addPossibleReceivers(Class<?> caller, Class<?> owner) {
    if (owner.getPackageName().startsWith(KeyedProcessFunction.class.getPackageName())
        || findCode(owner).isEmpty()) {
      return;
    }
    Stream.of(owner, caller)
        .flatMap(type -> Arrays.stream(type.getNestHost().getNestMembers()))
        .filter(type -> owner.isAssignableFrom(type) && !type.equals(owner))
        .forEach(this::addInstantiatedClass);
    addPermittedSubclasses(owner);
  }

  private void addPermittedSubclasses(Class<?> type) {
    if (type.isSealed()) {
      for (Class<?> subclass : type.getPermittedSubclasses()) {
        addInstantiatedClass(subclass);
        addPermittedSubclasses(subclass);
      }
    }
  }

  private void visitFieldRead(Class<?> caller, FieldInstruction access) {
    // Reading a static field initializes its class, which may be costly or have side effects.
    if (!mayHoldDescriptor(access.typeSymbol())) {
      return;
    }
    Reflection.findField(caller, access.field())
        .ifPresent(
            field -> {
              if (!Modifier.isStatic(field.getModifiers())) {
                fieldReads.markUsed(field);
              } else if (findCode(field.getDeclaringClass()).isPresent()
                  || findCode(field.getType()).isPresent()) {
                visitField(field, null, 0);
              }
            });
  }

  private static boolean mayHoldDescriptor(ClassDesc type) {
    return type.isArray()
        ? mayHoldDescriptor(type.componentType())
        : !type.isPrimitive() && !type.equals(ConstantDescs.CD_String);
  }

  static @Nullable Object readField(Field field, @Nullable Object owner) {
    try {
      return field.trySetAccessible() ? field.get(owner) : null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot inspect " + field, e);
    } catch (Error e) {
      if (DESCRIPTOR_TYPES.contains(field.getType())) {
        throw e;
      }
      return null; // The class may need something that only the workers have.
    }
  }

  private Optional<ClassModel> findCode(Class<?> type) {
    Optional<ClassModel> model = reader.findModel(type);
    if (!scannedPackages.contains(type.getPackageName())
        && model.filter(CodeReader::usesApi).isPresent()) {
      scannedPackages.add(type.getPackageName());
    }
    return model.filter(_ -> scannedPackages.contains(type.getPackageName()));
  }

  private List<MethodModel> listMethods(Class<?> type) {
    return findCode(type).map(ClassModel::methods).orElse(List.of());
  }

  private static List<CodeElement> listInstructions(MethodModel method) {
    return method.code().map(code -> code.elementList()).orElse(List.of());
  }
}
