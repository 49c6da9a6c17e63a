package dev.ebb.api.codec;

import dev.ebb.api.codec.FieldFlow.Assignment;
import dev.ebb.api.codec.FieldFlow.Branch;
import dev.ebb.api.codec.FieldFlow.Call;
import dev.ebb.api.codec.FieldFlow.Mark;
import dev.ebb.api.codec.FieldFlow.Read;
import dev.ebb.api.codec.FieldFlow.Step;
import dev.ebb.api.codec.FieldFlow.Value;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Computes a {@link FieldFlow} in one pass over the bytecode, so it runs each loop once. */
final class FlowInterpreter {
  /** Bounds the time for a class whose methods call each other often. */
  private static final int MAX_INLINED_COUNT = 100;

  private static final Pattern VIEW_METHODS =
      Pattern.compile(
          "(unmodifiable|synchronized|checked|descending|navigable|sequenced)\\w+"
              + "|(sub|head|tail)(List|Set|Map)|keySet|values|entrySet|reversed|asList"
              + "|asLifoQueue|newSetFromMap");

  /** Their hash codes are specified. */
  private static final Pattern STABLE_HASH_OWNERS =
      Pattern.compile("java/lang/(String|Integer|Long|Double|Boolean)|java/util/UUID");

  /** A long or a double has two entries of the stack. */
  private record Frame(List<Value> stack, Map<Integer, Value> locals) {
    Frame() {
      this(new ArrayList<>(), new HashMap<>());
    }

    void mergeWith(Frame other) {
      for (int index = 0; index < other.stack.size(); index++) {
        if (index < stack.size()) {
          stack.set(index, mergeValues(stack.get(index), other.stack.get(index)));
        } else {
          stack.add(other.stack.get(index));
        }
      }
      other.locals.forEach((slot, value) -> locals.merge(slot, value, Frame::mergeValues));
    }

    private static Value mergeValues(Value first, Value second) {
      return first.equals(second) ? first : Value.merge(List.of(first, second));
    }
  }

  private final ClassCode code;
  private final List<Step> steps;
  private final List<MethodModel> inlinedMethods;
  private final List<MethodModel> callStack = new ArrayList<>();
  private final Frame frame = new Frame();
  private final Map<Label, Frame> framesByTarget = new HashMap<>();
  private final List<Value> results = new ArrayList<>();

  private FlowInterpreter(ClassCode code, List<Step> steps, List<MethodModel> inlinedMethods) {
    this.code = code;
    this.steps = steps;
    this.inlinedMethods = inlinedMethods;
  }

  static FieldFlow interpretMethod(ClassCode code, MethodModel method) {
    var arguments = new ArrayList<Value>();
    if (!method.flags().has(AccessFlag.STATIC)) {
      arguments.add(createValue());
      arguments.getFirst().aliases().add(Mark.THIS);
    }
    for (int index = 0; index < method.methodTypeSymbol().parameterCount(); index++) {
      arguments.add(createValue());
      arguments.getLast().sources().add(Mark.PARAMETER);
    }
    var root = new FlowInterpreter(code, new ArrayList<>(), new ArrayList<>());
    root.inlineMethod(method, arguments);
    return new FieldFlow(
        method.methodName().stringValue(),
        root.steps,
        root.inlinedMethods.subList(1, root.inlinedMethods.size()));
  }

  private boolean canInline(MethodModel method) {
    return inlinedMethods.size() < MAX_INLINED_COUNT && !callStack.contains(method);
  }

  private Value inlineMethod(MethodModel method, List<Value> arguments) {
    inlinedMethods.add(method);
    var callee = new FlowInterpreter(code, steps, inlinedMethods);
    callee.callStack.addAll(callStack);
    callee.callStack.add(method);
    var types = new ArrayList<>(method.methodTypeSymbol().parameterList());
    if (!method.flags().has(AccessFlag.STATIC)) {
      types.addFirst(ConstantDescs.CD_Object);
    }
    int slot = 0;
    for (int index = 0; index < types.size(); index++) {
      // A lambda gets its other arguments from the operands of the call that takes it.
      callee.frame.locals.put(
          slot, index < arguments.size() ? arguments.get(index) : Value.computeFrom(frame.stack));
      slot += TypeKind.from(types.get(index)).slotSize();
    }
    method.code().ifPresent(body -> body.forEach(callee::interpretElement));
    return Value.merge(callee.results);
  }

  private void interpretElement(CodeElement element) {
    switch (element) {
      case ConstantInstruction constant -> computeValue(0, constant.typeKind());
      case LoadInstruction load ->
          push(frame.locals.computeIfAbsent(load.slot(), _ -> createValue()), load.typeKind());
      case StoreInstruction store -> frame.locals.put(store.slot(), pop(store.typeKind()));
      case FieldInstruction access -> accessField(access);
      case InvokeInstruction call -> invokeMethod(call);
      case InvokeDynamicInstruction site -> invokeDynamic(site);
      case NewObjectInstruction _ -> computeValue(0, TypeKind.REFERENCE);
      case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
          computeValue(1, TypeKind.REFERENCE);
      case NewMultiArrayInstruction array -> computeValue(array.dimensions(), TypeKind.REFERENCE);
      case ArrayLoadInstruction load -> computeValue(2, load.typeKind());
      case ArrayStoreInstruction store -> {
        Value stored = pop(store.typeKind());
        addCall("put", popEntries(2).getFirst(), List.of(stored));
      }
      case ConvertInstruction conversion ->
          computeValue(conversion.fromType().slotSize(), conversion.toType());
      case TypeCheckInstruction check when check.opcode() == Opcode.INSTANCEOF ->
          computeValue(1, TypeKind.INT);
      case OperatorInstruction operator -> applyOperator(operator);
      case StackInstruction operation -> changeStack(operation.opcode());
      case MonitorInstruction _ -> popEntries(1);
      default -> followControlFlow(element);
    }
  }

  private void followControlFlow(CodeElement element) {
    switch (element) {
      case BranchInstruction jump when jump.opcode().name().startsWith("GOTO") -> {
        jumpTo(jump.target());
        endBlock();
      }
      case BranchInstruction branch -> {
        int operandCount = branch.opcode().name().startsWith("IF_") ? 2 : 1;
        popEntries(operandCount);
        steps.add(new Branch());
        jumpTo(branch.target());
      }
      case TableSwitchInstruction table -> jumpToCases(table.cases(), table.defaultTarget());
      case LookupSwitchInstruction lookup -> jumpToCases(lookup.cases(), lookup.defaultTarget());
      case LabelTarget target ->
          frame.mergeWith(framesByTarget.getOrDefault(target.label(), new Frame()));
      case ReturnInstruction exit -> {
        results.addAll(popEntries(exit.typeKind().slotSize()));
        endBlock();
      }
      case ThrowInstruction _ -> endBlock();
      default -> {}
    }
  }

  private void jumpToCases(List<SwitchCase> cases, Label defaultTarget) {
    pop(TypeKind.INT);
    steps.add(new Branch());
    cases.forEach(each -> jumpTo(each.target()));
    jumpTo(defaultTarget);
  }

  private void jumpTo(Label target) {
    framesByTarget.computeIfAbsent(target, _ -> new Frame()).mergeWith(frame);
  }

  /** The locals stay, since no jump leads to an exception handler. */
  private void endBlock() {
    frame.stack.clear();
  }

  private void accessField(FieldInstruction access) {
    TypeKind kind = TypeKind.from(access.typeSymbol());
    Optional<Field> field = code.findField(access);
    switch (access.opcode()) {
      case GETSTATIC -> computeValue(0, kind);
      case PUTSTATIC -> pop(kind);
      case GETFIELD -> {
        List<Value> receiver = popEntries(1);
        // A constructor that reads another instance copies it.
        boolean isCopied =
            callStack.getFirst().methodName().equalsString(ConstantDescs.INIT_NAME)
                && !receiver.getFirst().aliases().contains(Mark.THIS);
        push(
            field
                .filter(_ -> !isCopied)
                .map(this::readField)
                .orElseGet(() -> Value.computeFrom(receiver)),
            kind);
      }
      default -> {
        Value value = pop(kind);
        popEntries(1);
        field.ifPresent(target -> steps.add(new Assignment(target, value)));
      }
    }
  }

  private Value readField(Field field) {
    steps.add(new Read(field));
    Value value = createValue();
    value.sources().add(field);
    value.aliases().add(field);
    return value;
  }

  private void invokeMethod(InvokeInstruction call) {
    String name = call.name().stringValue();
    List<Value> operands = popArguments(call.typeSymbol().parameterList());
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    if (!isStatic) {
      operands.addFirst(pop(TypeKind.REFERENCE));
    }
    boolean createsOther =
        name.equals(ConstantDescs.INIT_NAME) && !operands.getFirst().aliases().contains(Mark.THIS);
    Optional<MethodModel> target =
        code.findMethod(
                call.owner().asSymbol(),
                name,
                call.type().stringValue(),
                /* isVirtual= */ call.opcode() == Opcode.INVOKEVIRTUAL)
            .filter(method -> !createsOther && canInline(method));
    Value result =
        target.isPresent()
            ? inlineMethod(target.get(), operands)
            : callOutside(name, isStatic, operands);
    if (target.isEmpty() && mayReturnUnstableHash(call)) {
      result.sources().add(Mark.HASH_CODE);
    }
    push(result, TypeKind.from(call.typeSymbol().returnType()));
  }

  private static boolean mayReturnUnstableHash(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    return call.name().equalsString("hash")
        ? owner.equals("java/util/Objects")
        : call.name().stringValue().matches("hashCode|deepHashCode|identityHashCode")
            && !STABLE_HASH_OWNERS.matcher(owner).matches()
            && !call.type().stringValue().matches("\\(\\[[BCDFIJSZ]\\)I");
  }

  private Value callOutside(String name, boolean isStatic, List<Value> operands) {
    if (name.equals("requireNonNull") && !operands.isEmpty()) {
      return operands.getFirst();
    }
    Value result = Value.computeFrom(operands);
    Value receiver = isStatic ? createValue() : operands.getFirst();
    addCall(name, receiver, operands.subList(isStatic ? 0 : 1, operands.size()));
    if (!operands.isEmpty() && VIEW_METHODS.matcher(name).matches()) {
      result.viewedAliases().addAll(operands.getFirst().aliases());
      result.viewedAliases().addAll(operands.getFirst().viewedAliases());
    }
    return result;
  }

  /** The receiver may keep the arguments. */
  private void addCall(String name, Value receiver, List<Value> arguments) {
    Value merged = Value.merge(arguments);
    steps.add(new Call(name, receiver, merged));
    if (!receiver.aliases().contains(Mark.THIS)) {
      receiver.sources().addAll(merged.sources());
    }
  }

  /** Such a site creates a lambda, concatenates strings, or implements a record's method. */
  private void invokeDynamic(InvokeDynamicInstruction site) {
    List<Value> captured = popArguments(site.typeSymbol().parameterList());
    var operands = new ArrayList<>(captured);
    if (site.bootstrapMethod().owner().displayName().equals("ObjectMethods")) {
      code.getFields().forEach(field -> operands.add(readField(field)));
    }
    for (var argument : site.bootstrapArgs()) {
      if (argument instanceof DirectMethodHandleDesc body
          && body.kind() != DirectMethodHandleDesc.Kind.GETTER) {
        operands.add(
            code.findMethod(
                    body.owner(),
                    body.methodName(),
                    body.lookupDescriptor(),
                    /* isVirtual= */ false)
                .filter(this::canInline)
                .map(method -> inlineMethod(method, captured))
                .orElseGet(() -> callReference(body.methodName(), captured)));
      }
    }
    push(Value.computeFrom(operands), TypeKind.from(site.typeSymbol().returnType()));
  }

  private Value callReference(String name, List<Value> captured) {
    var operands = new ArrayList<>(captured);
    operands.add(Value.computeFrom(frame.stack));
    return callOutside(name, /* isStatic= */ captured.isEmpty(), operands);
  }

  private void applyOperator(OperatorInstruction operator) {
    String name = operator.opcode().name();
    int size = operator.typeKind().slotSize();
    if (name.endsWith("NEG") || operator.opcode() == Opcode.ARRAYLENGTH) {
      computeValue(size, operator.typeKind());
    } else if (name.contains("CMP")) {
      computeValue(2 * size, TypeKind.INT);
    } else {
      computeValue(name.contains("SH") ? size + 1 : 2 * size, operator.typeKind());
    }
  }

  private void changeStack(Opcode opcode) {
    String name = opcode.name();
    List<Value> top = popEntries(name.startsWith("DUP2") || opcode == Opcode.POP2 ? 2 : 1);
    List<Value> skipped =
        popEntries(name.endsWith("X2") ? 2 : name.endsWith("X1") || opcode == Opcode.SWAP ? 1 : 0);
    if (!name.startsWith("POP")) {
      frame.stack.addAll(top);
      frame.stack.addAll(skipped);
    }
    if (name.startsWith("DUP")) {
      frame.stack.addAll(top);
    }
  }

  private void computeValue(int entryCount, TypeKind resultKind) {
    push(Value.computeFrom(popEntries(entryCount)), resultKind);
  }

  private void push(Value value, TypeKind kind) {
    frame.stack.addAll(Collections.nCopies(kind.slotSize(), value));
  }

  private Value pop(TypeKind kind) {
    return popEntries(kind.slotSize()).getFirst();
  }

  private List<Value> popArguments(List<ClassDesc> types) {
    var arguments = new ArrayList<Value>();
    types.reversed().forEach(type -> arguments.addFirst(pop(TypeKind.from(type))));
    return arguments;
  }

  /** The stack lacks a caught exception. */
  private List<Value> popEntries(int count) {
    var entries = new ArrayList<Value>();
    while (entries.size() < count) {
      entries.addFirst(frame.stack.isEmpty() ? createValue() : frame.stack.removeLast());
    }
    return entries;
  }

  private static Value createValue() {
    return Value.computeFrom(List.of());
  }
}
