package dev.ebb.deploy;

import dev.ebb.runtime.graph.CodeReader;
import dev.ebb.runtime.graph.DeclaredStates;
import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.invoke.LambdaMetafactory;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Loads a pipeline's jar for {@link DeclaredStates}. It makes the lambdas serializable, since only
 * such a lambda tells which method holds its code.
 */
final class InspectionClassLoader extends RewritingClassLoader {
  private static final ClassDesc METAFACTORY = ClassDesc.of(LambdaMetafactory.class.getName());
  private static final DirectMethodHandleDesc FACTORY_WITH_FLAGS =
      ConstantDescs.ofCallsiteBootstrap(
          METAFACTORY,
          "altMetafactory",
          ConstantDescs.CD_CallSite,
          ConstantDescs.CD_Object.arrayType());
  private static final int FLAGS_INDEX = 3;

  InspectionClassLoader(Path path) throws IOException {
    super(path, InspectionClassLoader::rewriteClass);
  }

  private static byte[] rewriteClass(byte[] original) {
    // Computing stack maps would load other classes, and the original ones stay valid.
    ClassFile format = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel type = format.parse(original);
    return CodeReader.usesApi(type)
        ? format.transformClass(
            type, ClassTransform.transformingMethods(InspectionClassLoader::rewriteMethod))
        : original;
  }

  private static void rewriteMethod(MethodBuilder method, MethodElement part) {
    if (!(part instanceof CodeModel code)) {
      method.with(part);
      return;
    }
    method.withCode(
        builder -> {
          code.forEach(
              element -> {
                if (element instanceof InvokeDynamicInstruction call
                    && call.bootstrapMethod().owner().equals(METAFACTORY)) {
                  builder.invokedynamic(makeSerializable(call));
                } else {
                  builder.with(element);
                }
              });
          code.findAttribute(Attributes.stackMapTable()).ifPresent(builder::with);
        });
  }

  private static DynamicCallSiteDesc makeSerializable(InvokeDynamicInstruction call) {
    ConstantDesc[] arguments = call.bootstrapArgs().toArray(ConstantDesc[]::new);
    int flags = arguments.length > FLAGS_INDEX ? (Integer) arguments[FLAGS_INDEX] : 0;
    arguments = Arrays.copyOf(arguments, Math.max(arguments.length, FLAGS_INDEX + 1));
    arguments[FLAGS_INDEX] = flags | LambdaMetafactory.FLAG_SERIALIZABLE;
    return DynamicCallSiteDesc.of(
        FACTORY_WITH_FLAGS, call.name().stringValue(), call.typeSymbol(), arguments);
  }
}
