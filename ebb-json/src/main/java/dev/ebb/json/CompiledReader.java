package dev.ebb.json;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/**
 * The template that {@link ObjectLayout#compileReader} defines as a hidden class, once per layout.
 * The JIT compiler inlines a method handle only if it is a constant, hence the static field.
 */
final class CompiledReader implements ValueReader {
  private static final MethodHandle READER = getClassData();

  @Override
  public @Nullable Object readValue(JsonScanner scanner) {
    try {
      return (Object) READER.invokeExact(scanner);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a record's constructor threw a checked exception", e);
    }
  }

  private static MethodHandle getClassData() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, MethodHandle.class);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read class data", e);
    }
  }
}
