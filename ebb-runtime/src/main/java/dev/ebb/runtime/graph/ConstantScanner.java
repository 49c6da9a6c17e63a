package dev.ebb.runtime.graph;

import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the state descriptors in a function's fields, and in the constants that its class mentions
 * anywhere. Unlike {@link StateFinder} it follows no calls, so it also finds other stages' states.
 */
public final class ConstantScanner {
  /** Enough for the API's wrapper, the user's function, and an object that it has captured. */
  private static final int MAX_DEPTH = 3;

  private final CodeReader reader = new CodeReader();
  private final Set<Object> descriptors = new LinkedHashSet<>();
  private final Set<Class<?>> visitedClasses = new HashSet<>();

  private ConstantScanner() {}

  public static List<Object> findDescriptors(Object function) {
    var scanner = new ConstantScanner();
    scanner.visitObject(function, 0);
    return List.copyOf(scanner.descriptors);
  }

  private void visitObject(@Nullable Object object, int depth) {
    if (object != null && StateFinder.DESCRIPTOR_TYPES.contains(object.getClass())) {
      descriptors.add(object);
    } else if (object != null && depth < MAX_DEPTH) {
      // Only the JDK's classes are in named modules.
      for (Class<?> type = object.getClass();
          !type.getModule().isNamed();
          type = type.getSuperclass()) {
        visitConstants(type);
        visitConstants(type.getNestHost());
        for (Field field : Reflection.listFields(type)) {
          if (!Modifier.isStatic(field.getModifiers())) {
            visitObject(StateFinder.readField(field, object), depth + 1);
          }
        }
      }
    }
  }

  private void visitConstants(Class<?> type) {
    if (visitedClasses.add(type)) {
      reader.findModel(type).ifPresent(model -> visitConstantPool(type, model));
    }
  }

  private void visitConstantPool(Class<?> type, ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof FieldRefEntry reference && isDescriptor(reference.typeSymbol())) {
        Reflection.findField(type, reference)
            .filter(field -> Modifier.isStatic(field.getModifiers()))
            .ifPresent(field -> visitObject(StateFinder.readField(field, null), MAX_DEPTH));
      }
    }
  }

  private static boolean isDescriptor(ClassDesc type) {
    return StateFinder.DESCRIPTOR_TYPES.stream()
        .anyMatch(each -> each.descriptorString().equals(type.descriptorString()));
  }
}
