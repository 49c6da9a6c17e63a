package dev.ebb.deploy;

import dev.ebb.runtime.graph.Speculation;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Set;

/** Inserts {@link Speculation#checkLoop} into each loop and each lambda of a class. */
final class LoopChecks {
  private static final ClassDesc SPECULATION = ClassDesc.of(Speculation.class.getName());

  /** The checks can double a method's length, and a jump beyond 32 KiB needs new stack maps. */
  private static final int MAX_CODE_LENGTH = Short.MAX_VALUE / 2;

  /** A check changes no stack map. Computing them would need classes that the jar may lack. */
  private static final ClassFile CLASS_FILE =
      ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  private LoopChecks() {}

  static byte[] insertChecks(byte[] classFile) {
    return CLASS_FILE.transformClass(
        CLASS_FILE.parse(classFile), ClassTransform.transformingMethods(LoopChecks::copyElement));
  }

  private static void copyElement(MethodBuilder method, MethodElement element) {
    if (element instanceof CodeAttribute code && code.codeLength() <= MAX_CODE_LENGTH) {
      method.withCode(builder -> copyCode(builder, code));
    } else {
      method.with(element);
    }
  }

  private static void copyCode(CodeBuilder builder, CodeModel code) {
    // The loop of a stream is in the JDK, and reaches the jar only through its lambdas.
    if (code.parent().orElseThrow().methodName().stringValue().startsWith("lambda$")) {
      addCheck(builder);
    }
    Set<Label> passedLabels = new HashSet<>();
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        passedLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && passedLabels.contains(branch.target())) {
        addCheck(builder);
      }
      builder.with(element);
    }
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(maps -> builder.with(StackMapTableAttribute.of(maps.entries())));
  }

  private static void addCheck(CodeBuilder builder) {
    builder.invokestatic(SPECULATION, "checkLoop", ConstantDescs.MTD_void);
  }
}
