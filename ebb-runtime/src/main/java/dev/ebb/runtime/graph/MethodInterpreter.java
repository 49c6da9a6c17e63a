package dev.ebb.runtime.graph;

import dev.ebb.runtime.graph.ValueFlow.MethodId;
import dev.ebb.runtime.graph.ValueFlow.Value;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds one method to a {@link ValueFlow}, in a single pass over its bytecode. It takes the result
 * of an operator or a call to depend on all operands.
 */
final class MethodInterpreter {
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

    /** Keeps the order of the changes to a builder, whose methods return the builder itself. */
    void replaceBuilder(Value builder, Value changed) {
      stack.replaceAll(value -> value.equals(builder) ? changed : value);
      locals.replaceAll((_, value) -> value.equals(builder) ? changed : value);
    }

    private static Value mergeValues(Value first, Value second) {
      return first.equals(second) ? first : new Value(List.of(first, second));
    }
  }

  private final ValueFlow flow;
  private final Class<?> owner;
  private final MethodId method;
  private final Frame frame = new Frame();
  private final Map<Label, Frame> framesByTarget = new HashMap<>();

  /** For each lambda that the method creates, what its callers pass to it. */
  private final Map<Value, Value> argumentsByLambda = new HashMap<>();

  /** For each value that was read from a field, or appended to one's builder, that field. */
  private final Map<Value, Value> fieldsByValue = new HashMap<>();

  private MethodInterpreter(ValueFlow flow, Class<?> owner, MethodId method) {
    this.flow = flow;
    this.owner = owner;
    this.method = method;
  }

  static void addMethod(ValueFlow flow, Class<?> owner, MethodModel model) {
    var method =
        MethodId.of(
            ClassDesc.of(owner.getName()),
            model.methodName().stringValue(),
            model.methodType().stringValue());
    var interpreter = new MethodInterpreter(flow, owner, method);
    var types = new ArrayList<>(model.methodTypeSymbol().parameterList());
    if (!model.flags().has(AccessFlag.STATIC)) {
      types.addFirst(ConstantDescs.CD_Object);
    }
    int slot = 0;
    for (int index = 0; index < types.size(); index++) {
      interpreter.frame.locals.put(slot, flow.getParameter(method, index));
      slot += TypeKind.from(types.get(index)).slotSize();
    }
    model.code().ifPresent(code -> code.forEach(interpreter::interpretElement));
  }

  private void interpretElement(CodeElement element) {
    switch (element) {
      case ConstantInstruction load -> push(Value.ofConstant(load.constantValue()));
      case LoadInstruction load -> push(frame.locals.getOrDefault(load.slot(), new Value()));
      case StoreInstruction store -> frame.locals.put(store.slot(), pop());
      case FieldInstruction access -> accessField(access);
      case InvokeInstruction call -> invokeMethod(call);
      case InvokeDynamicInstruction site -> invokeDynamic(site);
      case NewObjectInstruction _ -> push(new Value());
      case NewReferenceArrayInstruction _ -> {
        pop();
        push(new Value());
      }
      case ArrayLoadInstruction _ -> push(Value.ofOperation("get", popOperands(2)));
      case ArrayStoreInstruction _ -> {
        List<Value> operands = popOperands(3);
        operands.getFirst().addInput(Value.ofOperation("at", operands.subList(1, 3)));
      }
      case OperatorInstruction operator ->
          push(
              Value.ofOperation(
                  operator.opcode().name(), popOperands(countOperands(operator.opcode()))));
      case StackInstruction operation -> changeStack(operation.opcode());
      default -> followControlFlow(element);
    }
  }

  private void followControlFlow(CodeElement element) {
    switch (element) {
      case BranchInstruction branch -> {
        int operandCount = countOperands(branch.opcode());
        popOperands(operandCount);
        jumpTo(branch.target());
        if (operandCount == 0) {
          frame.stack.clear();
        }
      }
      case TableSwitchInstruction table -> jumpToCases(table.cases(), table.defaultTarget());
      case LookupSwitchInstruction lookup -> jumpToCases(lookup.cases(), lookup.defaultTarget());
      case LabelTarget target ->
          frame.mergeWith(framesByTarget.getOrDefault(target.label(), new Frame()));
      case ReturnInstruction _ -> flow.getResult(method).addInput(pop());
      case ThrowInstruction _ -> frame.stack.clear();
      default -> {}
    }
  }

  private void jumpToCases(List<SwitchCase> cases, Label defaultTarget) {
    pop();
    cases.forEach(each -> jumpTo(each.target()));
    jumpTo(defaultTarget);
  }

  private void jumpTo(Label target) {
    framesByTarget.computeIfAbsent(target, _ -> new Frame()).mergeWith(frame);
  }

  private void accessField(FieldInstruction access) {
    Value field =
        Reflection.findField(owner, access.field()).map(flow::getField).orElseGet(Value::new);
    fieldsByValue.put(field, field);
    switch (access.opcode()) {
      case GETSTATIC -> push(field);
      case GETFIELD -> {
        pop();
        push(field);
      }
      case PUTSTATIC -> field.addInput(pop());
      default -> field.addInput(popOperands(2).getLast());
    }
  }

  private void invokeMethod(InvokeInstruction call) {
    var target =
        MethodId.of(call.owner().asSymbol(), call.name().stringValue(), call.type().stringValue());
    int receiverCount = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    List<Value> operands = popOperands(receiverCount + call.typeSymbol().parameterCount());
    var result = Value.ofOperation(call.name().stringValue(), operands);
    result.addInput(flow.getResult(target));
    for (int index = 0; index < operands.size(); index++) {
      flow.getParameter(target, index).addInput(operands.get(index));
      // In names.forEach(lambda), the lambda gets parts of the other operands.
      argumentsByLambda.getOrDefault(operands.get(index), new Value()).addInput(result);
    }
    if (call.owner().name().equalsString("java/lang/StringBuilder")
        && (call.typeSymbol().returnType().equals(call.owner().asSymbol())
            || call.name().equalsString("<init>"))) {
      frame.replaceBuilder(operands.getFirst(), result);
      Value field = fieldsByValue.get(operands.getFirst());
      if (field != null) {
        field.addInput(result); // Its next read has the appended part.
        fieldsByValue.put(result, field);
      }
    }
    if (TypeKind.from(call.typeSymbol().returnType()) != TypeKind.VOID) {
      push(result);
    }
  }

  /** Such a site creates a lambda, or concatenates strings by a template. */
  private void invokeDynamic(InvokeDynamicInstruction site) {
    List<Value> operands = popOperands(site.typeSymbol().parameterCount());
    var result = new Value();
    for (var argument : site.bootstrapArgs()) {
      if (argument instanceof String template) {
        result.addInput(Value.ofTemplate(template, operands));
      } else if (argument instanceof DirectMethodHandleDesc handle) {
        var body = MethodId.of(handle.owner(), handle.methodName(), handle.lookupDescriptor());
        Value passed = argumentsByLambda.computeIfAbsent(result, _ -> new Value());
        for (int index = 0; index < handle.invocationType().parameterCount(); index++) {
          flow.getParameter(body, index)
              .addInput(index < operands.size() ? operands.get(index) : passed);
        }
        result.addInput(flow.getResult(body));
        if (!handle.methodName().startsWith("lambda$")) {
          result.addInput(Value.ofOperation(handle.methodName(), operands));
        }
      }
    }
    push(result);
  }

  /** A long or a double counts as one entry. */
  private void changeStack(Opcode opcode) {
    Value top = pop();
    int depth =
        switch (opcode) {
          case DUP_X1, DUP2_X1, SWAP -> 1;
          case DUP_X2, DUP2_X2 -> 2;
          default -> 0;
        };
    if (opcode != Opcode.POP && opcode != Opcode.POP2) {
      frame.stack.add(Math.max(0, frame.stack.size() - depth), top);
      if (opcode != Opcode.SWAP) {
        push(top);
      }
    }
  }

  /** {@code opcode} is that of an operator or a branch. */
  private static int countOperands(Opcode opcode) {
    return switch (opcode) {
      case GOTO, GOTO_W -> 0;
      case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> 1;
      case IFEQ, IFNE, IFLT, IFGE, IFGT, IFLE, IFNULL, IFNONNULL -> 1;
      default -> 2;
    };
  }

  private void push(Value value) {
    frame.stack.add(value);
  }

  /** The stack lacks a caught exception, and the second entry that a DUP2 copies. */
  private Value pop() {
    return frame.stack.isEmpty() ? new Value() : frame.stack.removeLast();
  }

  private List<Value> popOperands(int count) {
    var operands = new ArrayList<Value>();
    while (operands.size() < count) {
      operands.addFirst(pop());
    }
    return operands;
  }
}
