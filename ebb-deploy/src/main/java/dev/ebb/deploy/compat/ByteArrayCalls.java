package dev.ebb.deploy.compat;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds code that may store a JSON format's encoding itself, where no version tag marks it. */
final class ByteArrayCalls {
  private static final String CODEC = "dev/ebb/api/codec/Codec";
  private static final String CODECS = "dev/ebb/api/codec/Codecs";
  private static final String FORMAT = "dev/ebb/api/Format";
  private static final Set<String> ARRAY_METHODS = Set.of("toByteArray", "fromByteArray");

  /** These expose bytes only with a buffer of the pipeline's own. */
  private static final Set<String> BUFFER_METHODS = Set.of("encode", "decode");

  private static final Set<String> BUFFER_CLASSES =
      Set.of("dev/ebb/api/codec/Encoder", "dev/ebb/api/codec/Decoder");

  private final Set<String> methodNames = new HashSet<>(ARRAY_METHODS);
  private final Set<FieldRefEntry> derivedFields = new HashSet<>();

  /** The subtypes of {@code Codec}, of which any instance may contain a format. */
  private final Set<String> codecClasses =
      new HashSet<>(Set.of(FORMAT, "dev/ebb/api/codec/ForwardingCodec"));

  private boolean usesJson;

  private ByteArrayCalls() {}

  /** Returns the name of a class with such a call. */
  static Optional<String> findCaller(List<ClassModel> classes) {
    var calls = new ByteArrayCalls();
    classes.forEach(calls::addDeclarations);
    boolean hasAdded = true;
    while (hasAdded) {
      hasAdded = calls.codecClasses.addAll(calls.listSubtypes(classes));
    }
    return classes.stream()
        .filter(type -> calls.usesJson && calls.mayCallFormat(type))
        .map(type -> type.thisClass().asInternalName().replace('/', '.'))
        .findFirst();
  }

  private void addDeclarations(ClassModel type) {
    Instruction previous = null;
    for (Instruction instruction : listInstructions(type)) {
      for (MemberRefEntry method : listTargets(instruction)) {
        String owner = method.owner().asInternalName();
        usesJson |= owner.equals("dev/ebb/json/Json");
        if (BUFFER_CLASSES.contains(owner) && method.name().equalsString("<init>")) {
          methodNames.addAll(BUFFER_METHODS);
        }
      }
      if (instruction instanceof FieldInstruction field
          && field.opcode() == Opcode.PUTSTATIC
          && derivesCodec(previous)) {
        derivedFields.add(field.field());
      }
      previous = instruction;
    }
  }

  private List<String> listSubtypes(List<ClassModel> classes) {
    return classes.stream()
        .filter(
            type ->
                Stream.concat(type.superclass().stream(), type.interfaces().stream())
                    .map(ClassEntry::asInternalName)
                    .anyMatch(name -> name.equals(CODEC) || codecClasses.contains(name)))
        .map(type -> type.thisClass().asInternalName())
        .toList();
  }

  /**
   * A call's receiver is taken to be the last codec field that its method has read, unless another
   * instruction may have consumed that.
   */
  private boolean mayCallFormat(ClassModel type) {
    var receivers = new ArrayDeque<FieldRefEntry>();
    for (Instruction instruction : listInstructions(type)) {
      for (MemberRefEntry method : listTargets(instruction)) {
        String owner = method.owner().asInternalName();
        if (methodNames.contains(method.name().stringValue())
            && (codecClasses.contains(owner)
                || (owner.equals(CODEC) && !isBinary(receivers.poll())))) {
          return true;
        }
      }
      if (instruction instanceof FieldInstruction field
          && (field.opcode() == Opcode.GETSTATIC || field.opcode() == Opcode.GETFIELD)) {
        if (mentionsCodec(field.type())) {
          receivers.push(field.field());
        }
      } else if (mayConsumeReceiver(instruction)) {
        receivers.clear();
      }
    }
    return false;
  }

  private static boolean mayConsumeReceiver(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call -> mentionsCodec(call.type());
      case FieldInstruction _,
          StoreInstruction _,
          ArrayStoreInstruction _,
          BranchInstruction _,
          ReturnInstruction _ ->
          true;
      default -> false;
    };
  }

  private static boolean mentionsCodec(Utf8Entry descriptor) {
    return Stream.of(CODEC, FORMAT)
        .anyMatch(name -> descriptor.stringValue().contains("L" + name + ";"));
  }

  /** Returns the method that {@code instruction} calls, or that its method reference names. */
  private static List<MemberRefEntry> listTargets(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call -> List.of(call.method());
      case InvokeDynamicInstruction site ->
          site.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(handle -> ((MethodHandleEntry) handle).reference())
              .toList();
      default -> List.of();
    };
  }

  private boolean isBinary(@Nullable FieldRefEntry field) {
    return field != null
        && (field.owner().name().equalsString(CODECS) || derivedFields.contains(field));
  }

  /** A codec that is derived from a class alone contains no format. */
  private static boolean derivesCodec(@Nullable Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        && call.owner().name().equalsString(CODECS)
        && call.typeSymbol().parameterList().equals(List.of(ConstantDescs.CD_Class));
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
