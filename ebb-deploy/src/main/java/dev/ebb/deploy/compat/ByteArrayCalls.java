package dev.ebb.deploy.compat;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds code that may store a JSON format's encoding itself, where no version tag marks it. */
final class ByteArrayCalls {
  private static final String CODEC = "dev/ebb/api/codec/Codec";
  private static final String CODECS = "dev/ebb/api/codec/Codecs";
  private static final Set<String> METHOD_NAMES = Set.of("toByteArray", "fromByteArray");

  private ByteArrayCalls() {}

  /** Returns the name of a class with such a call. */
  static Optional<String> findCaller(List<ClassModel> classes) {
    boolean usesJson = false;
    var derivedFields = new HashSet<FieldRefEntry>();
    for (ClassModel type : classes) {
      Instruction previous = null;
      for (Instruction instruction : listInstructions(type)) {
        usesJson |= isCall(instruction, "dev/ebb/json/Json");
        if (instruction instanceof FieldInstruction field
            && field.opcode() == Opcode.PUTSTATIC
            && derivesCodec(previous)) {
          derivedFields.add(field.field());
        }
        previous = instruction;
      }
    }
    return (usesJson ? classes : List.<ClassModel>of())
        .stream()
            .filter(type -> mayCallFormat(type, derivedFields))
            .map(type -> type.thisClass().asInternalName().replace('/', '.'))
            .findFirst();
  }

  /**
   * A call's receiver is taken to be the last codec field that its method has read and not called.
   */
  private static boolean mayCallFormat(ClassModel type, Set<FieldRefEntry> derivedFields) {
    var receivers = new ArrayDeque<FieldRefEntry>();
    for (Instruction instruction : listInstructions(type)) {
      if (instruction instanceof FieldInstruction field
          && field.type().equalsString("L" + CODEC + ";")) {
        receivers.push(field.field());
      } else if (instruction instanceof InvokeInstruction call
          && METHOD_NAMES.contains(call.name().stringValue())) {
        if (isCall(call, "dev/ebb/api/Format")
            || (isCall(call, CODEC) && !isBinary(receivers.poll(), derivedFields))) {
          return true;
        }
      } else if (instruction instanceof ReturnInstruction) {
        receivers.clear();
      }
    }
    return false;
  }

  private static boolean isBinary(@Nullable FieldRefEntry field, Set<FieldRefEntry> derivedFields) {
    return field != null
        && (field.owner().name().equalsString(CODECS) || derivedFields.contains(field));
  }

  /** A codec that is derived from a class alone contains no format. */
  private static boolean derivesCodec(@Nullable Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        && isCall(call, CODECS)
        && call.typeSymbol().parameterList().equals(List.of(ConstantDescs.CD_Class));
  }

  private static boolean isCall(Instruction instruction, String owner) {
    return instruction instanceof InvokeInstruction call && call.owner().name().equalsString(owner);
  }

  private static List<Instruction> listInstructions(ClassModel type) {
    return type.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }
}
