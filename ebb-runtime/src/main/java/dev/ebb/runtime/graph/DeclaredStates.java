package dev.ebb.runtime.graph;

import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.api.TwoInputFunction;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.state.StateDescriptor;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.jspecify.annotations.Nullable;

/**
 * The states that a function declares: by {@link KeyedProcessFunction#listStates}, or else by its
 * fields and the constants that its code reads. A stage can use no others, so a descriptor that
 * this class misses causes an error, and no unnoticed loss.
 */
public final class DeclaredStates {
  /** With {@link #MAX_ELEMENT_COUNT}, this bounds the search in a function's data. */
  private static final int MAX_DEPTH = 8;

  private static final int MAX_ELEMENT_COUNT = 1000;

  private final CodeReader reader = new CodeReader();
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final Set<StateDescriptor> descriptors = new LinkedHashSet<>();
  private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<MethodModel> visitedMethods = new HashSet<>();
  private final Set<Class<?>> receiverClasses = new HashSet<>();

  /** The names of the methods that are called virtually, and the instance fields that are read. */
  private final Set<Object> usedMembers = new HashSet<>();

  private final Map<Object, List<Runnable>> stepsByUnusedMember = new HashMap<>();

  private @Nullable String creatingMethod;
  private boolean hasUnknownLambda;

  private DeclaredStates() {}

  public static DeclaredStates of(Object function) {
    var states = new DeclaredStates();
    states.visitObject(function, 0);
    while (!states.steps.isEmpty()) {
      states.steps.remove().run();
    }
    return states;
  }

  public List<StateDescriptor> listDescriptors() {
    return List.copyOf(descriptors);
  }

  /** Returns a method by which the function's calls create a descriptor, if that is certain. */
  Optional<String> findCreatingMethod() {
    return Optional.ofNullable(creatingMethod).filter(_ -> !hasUnknownLambda);
  }

  private void visitObject(@Nullable Object object, int depth) {
    if (object instanceof StateDescriptor descriptor) {
      descriptors.add(descriptor);
    } else if (object != null
        && depth < MAX_DEPTH
        && !(object instanceof Codec)
        && visitedObjects.add(object)) {
      List<StateDescriptor> listed =
          switch (object) {
            case KeyedProcessFunction<?, ?, ?> function -> function.listStates();
            case TwoInputFunction<?, ?, ?, ?> function -> function.listStates();
            default -> List.of();
          };
      descriptors.addAll(listed);
      if (listed.isEmpty()) {
        Reflection.streamElements(object)
            .limit(MAX_ELEMENT_COUNT)
            .forEach(element -> visitObject(element, depth + 1));
        visitFields(object, depth);
        visitCode(object);
      }
    }
  }

  /** An object that several stages share may hold the descriptors of all of them. */
  private void visitFields(Object object, int depth) {
    for (Class<?> type : Reflection.listSupertypes(object.getClass())) {
      for (Field field : Reflection.listFields(type)) {
        if (!Modifier.isStatic(field.getModifiers())) {
          runWhenUsed(field, () -> visitField(field, object, depth + 1));
          if (listMethods(type).isEmpty()) {
            markUsed(field);
          }
        }
      }
    }
  }

  private void visitField(Field field, @Nullable Object owner, int depth) {
    Object value = Reflection.readField(field, owner);
    if (value != null && value.getClass().isHidden() && value.getClass().getModule().isNamed()) {
      // A lambda of the JDK, such as the result of andThen, does not show the ones that it calls.
      visitLambdasOfType(field.getDeclaringClass(), value.getClass());
    }
    visitObject(value, depth);
  }

  private void visitCode(Object object) {
    Class<?> type = object.getClass();
    if (!type.isHidden()) {
      addReceiverClass(type);
    } else if (!type.getModule().isNamed()) {
      describeLambda(object)
          .ifPresentOrElse(
              lambda ->
                  visitCall(
                      type.getNestHost(),
                      ClassDesc.ofInternalName(lambda.getImplClass()),
                      lambda.getImplMethodName(),
                      lambda.getImplMethodSignature()),
              () -> visitLambdasOfType(type, type));
    }
  }

  /** Only a deploy's class loader makes a lambda tell which method holds its code. */
  private static Optional<SerializedLambda> describeLambda(Object lambda) {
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

  private void visitLambdasOfType(Class<?> neighbor, Class<?> lambdaClass) {
    List<String> interfaces =
        Arrays.stream(lambdaClass.getInterfaces()).map(Class::descriptorString).toList();
    for (Class<?> member : neighbor.getNestHost().getNestMembers()) {
      for (MethodModel method : listMethods(member)) {
        for (Instruction element : listInstructions(method)) {
          if (element instanceof InvokeDynamicInstruction site
              && interfaces.contains(site.typeSymbol().returnType().descriptorString())) {
            hasUnknownLambda = true;
            visitInstruction(member, method, site);
          }
        }
      }
    }
  }

  /** The engine and libraries may call any method of the types that have no scanned code. */
  private void addReceiverClass(Class<?> type) {
    List<Class<?>> supertypes = Reflection.listSupertypes(type);
    if (!receiverClasses.add(type)
        || supertypes.stream().allMatch(supertype -> listMethods(supertype).isEmpty())) {
      return;
    }
    if (KeyedProcessFunction.class.isAssignableFrom(type)) {
      Reflection.listMethodNames(KeyedProcessFunction.class).forEach(this::markUsed);
    }
    for (Class<?> supertype : supertypes) {
      if (listMethods(supertype).isEmpty()) {
        Reflection.listMethodNames(supertype).forEach(this::markUsed);
      }
      for (MethodModel method : listMethods(supertype)) {
        if (isOverridable(method)) {
          runWhenUsed(method.methodName().stringValue(), () -> visitMethod(supertype, method));
        }
      }
    }
  }

  private static boolean isOverridable(MethodModel method) {
    AccessFlags flags = method.flags();
    return !flags.has(AccessFlag.STATIC)
        && !flags.has(AccessFlag.PRIVATE)
        && !method.methodName().equalsString(ConstantDescs.INIT_NAME);
  }

  private void markUsed(Object member) {
    if (usedMembers.add(member)) {
      steps.addAll(stepsByUnusedMember.getOrDefault(member, List.of()));
    }
  }

  private void runWhenUsed(Object member, Runnable step) {
    if (usedMembers.contains(member)) {
      steps.add(step);
    } else {
      stepsByUnusedMember.computeIfAbsent(member, _ -> new ArrayList<>()).add(step);
    }
  }

  private void visitMethod(Class<?> owner, MethodModel method) {
    if (visitedMethods.add(method)) {
      Opcode previous = Opcode.NOP;
      for (Instruction instruction : listInstructions(method)) {
        visitInstruction(owner, method, instruction);
        // In Kind.CARD.total, the previous instruction names the only receiver.
        if (instruction instanceof FieldInstruction access
            && access.opcode() == Opcode.GETFIELD
            && previous != Opcode.GETSTATIC) {
          addPossibleReceivers(owner, access.owner().asSymbol());
        }
        previous = instruction.opcode();
      }
    }
  }

  private void visitInstruction(Class<?> owner, MethodModel method, Instruction element) {
    switch (element) {
      case FieldInstruction access
          when access.opcode() == Opcode.GETSTATIC || access.opcode() == Opcode.GETFIELD ->
          Reflection.findField(owner, access.field()).ifPresent(this::visitFieldRead);
      case InvokeInstruction call
          when call.name().equalsString(ConstantDescs.INIT_NAME)
              && Reflection.loadSupertypes(owner, call.owner().asSymbol())
                  .contains(StateDescriptor.class) ->
          creatingMethod = owner.getName() + "." + method.methodName().stringValue();
      case InvokeInstruction call ->
          visitCall(
              owner, call.owner().asSymbol(), call.name().stringValue(), call.type().stringValue());
      case InvokeDynamicInstruction site -> {
        for (var argument : site.bootstrapArgs()) {
          if (argument instanceof DirectMethodHandleDesc handle) {
            visitCall(owner, handle.owner(), handle.methodName(), handle.lookupDescriptor());
          }
        }
      }
      default -> {}
    }
  }

  private void visitCall(Class<?> caller, ClassDesc ownerName, String name, String descriptor) {
    List<Class<?>> owners = Reflection.loadSupertypes(caller, ownerName);
    if (owners.contains(StateDescriptor.class)) {
      return; // Methods such as withTtl keep the name and the types.
    }
    boolean isVirtual = !name.equals(ConstantDescs.INIT_NAME);
    for (Class<?> owner : owners) {
      for (MethodModel method : listMethods(owner)) {
        if (method.methodName().equalsString(name)
            && method.methodType().equalsString(descriptor)) {
          steps.add(() -> visitMethod(owner, method));
          isVirtual &= isOverridable(method);
        }
      }
    }
    if (isVirtual) {
      markUsed(name);
      addPossibleReceivers(caller, ownerName);
    } else if (name.equals(ConstantDescs.INIT_NAME) && !owners.isEmpty()) {
      addReceiverClass(owners.getFirst());
    }
  }

  /** An enum constant or a subtype may come from a record or from state, where none is visible. */
  private void addPossibleReceivers(Class<?> caller, ClassDesc ownerName) {
    Class<?> owner = Reflection.loadSupertypes(caller, ownerName).stream().findFirst().orElse(null);
    if (owner == null
        || owner.getPackageName().startsWith(KeyedProcessFunction.class.getPackageName())
        || listMethods(owner).isEmpty()) {
      return;
    }
    Reflection.listFields(owner).stream()
        .filter(Field::isEnumConstant)
        .forEach(this::visitFieldRead);
    Reflection.listKnownSubtypes(owner, caller).forEach(this::addReceiverClass);
  }

  /** Reading a static field initializes its class, which may be costly or have side effects. */
  private void visitFieldRead(Field field) {
    Class<?> type = field.getType();
    if (!Modifier.isStatic(field.getModifiers())) {
      markUsed(field);
    } else if (!type.isPrimitive()
        && type != String.class
        && !(listMethods(field.getDeclaringClass()).isEmpty() && listMethods(type).isEmpty())) {
      steps.add(() -> visitField(field, null, 0));
    }
  }

  /** Omits the code of libraries, which are the classes that do not mention Ebb's API. */
  private List<MethodModel> listMethods(Class<?> type) {
    return reader.findApiUser(type).map(ClassModel::methods).orElse(List.of());
  }

  private static List<Instruction> listInstructions(MethodModel method) {
    return method.code().stream()
        .flatMap(CodeModel::elementStream)
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }
}
