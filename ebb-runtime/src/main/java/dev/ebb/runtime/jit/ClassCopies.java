package dev.ebb.runtime.jit;

import java.io.IOException;
import java.io.InputStream;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a template class, one for each class that the template calls. The JIT compiler inlines
 * a call only if it has seen at most two receiver classes there, and each copy has its own profile.
 * See {@code journal/decisions/data-path.md}.
 *
 * <p>A template has one constructor, and no lambda or nested class. A copy is no instance of it, so
 * callers use its supertype {@code T}.
 */
public final class ClassCopies<T> {
  private final MethodHandles.Lookup lookup;
  private final Class<T> supertype;
  private final Class<?> template;
  private final ClassValue<AtomicReference<@Nullable Constructor<?>>> constructorsByCallee =
      new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable Constructor<?>> computeValue(Class<?> callee) {
          return new AtomicReference<>();
        }
      };

  /** {@code lookup} must be that of a class in the package of {@code template}. */
  public ClassCopies(MethodHandles.Lookup lookup, Class<T> supertype, Class<? extends T> template) {
    this.lookup = lookup;
    this.supertype = supertype;
    this.template = template;
  }

  /** Returns a constant of the copy that {@code copy} is the lookup of. */
  public static <C> C getConstant(MethodHandles.Lookup copy, Class<C> type, int index) {
    try {
      return MethodHandles.classDataAt(copy, ConstantDescs.DEFAULT_NAME, type, index);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read the constant at index " + index, e);
    }
  }

  /** Returns an instance of the copy for the class of {@code callee}. All tasks share that copy. */
  public T createInstance(Object callee, Object... arguments) {
    return createInstanceWithConstants(callee, List::of, arguments);
  }

  /** Like {@link #createInstance}. The class of {@code callee} must determine the constants. */
  public T createInstanceWithConstants(
      Object callee, Supplier<List<?>> constants, Object... arguments) {
    Constructor<?> constructor =
        constructorsByCallee
            .get(callee.getClass())
            .updateAndGet(known -> known != null ? known : defineCopy(constants.get()));
    try {
      return supertype.cast(Objects.requireNonNull(constructor).newInstance(arguments));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a copy of " + supertype.getName(), e);
    }
  }

  private Constructor<?> defineCopy(List<?> constants) {
    try (InputStream file = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      Constructor<?> constructor =
          lookup
              .defineHiddenClassWithClassData(
                  Objects.requireNonNull(file).readAllBytes(), constants, /* initialize= */ true)
              .lookupClass()
              .getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor;
    } catch (IOException | IllegalAccessException e) {
      throw new LinkageError("cannot copy " + template.getName(), e);
    }
  }
}
