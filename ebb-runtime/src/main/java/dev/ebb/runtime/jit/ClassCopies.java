package dev.ebb.runtime.jit;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;

/**
 * Copies of a template class, one for each class that the template calls. The JIT compiler inlines
 * a call only if it has seen at most two receiver classes there, and each copy has its own profile.
 * See {@code journal/decisions/data-path.md}.
 *
 * <p>A template has one constructor, and no lambda or nested class. A copy is no instance of it, so
 * callers use its supertype {@code T}.
 */
public final class ClassCopies<T> {
  private final Class<T> supertype;
  private final ClassValue<Constructor<?>> constructorsByCallee;

  /** {@code lookup} must be that of a class in the package of {@code template}. */
  public ClassCopies(MethodHandles.Lookup lookup, Class<T> supertype, Class<? extends T> template) {
    this.supertype = supertype;
    constructorsByCallee =
        new ClassValue<>() {
          @Override
          protected Constructor<?> computeValue(Class<?> callee) {
            return defineCopy(lookup, template);
          }
        };
  }

  /** Returns an instance of the copy for the class of {@code callee}. All tasks share that copy. */
  public T createInstance(Object callee, Object... arguments) {
    try {
      return supertype.cast(constructorsByCallee.get(callee.getClass()).newInstance(arguments));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a copy of " + supertype.getName(), e);
    }
  }

  private static Constructor<?> defineCopy(MethodHandles.Lookup lookup, Class<?> template) {
    try (InputStream file = template.getResourceAsStream(template.getSimpleName() + ".class")) {
      Constructor<?> constructor =
          lookup
              .defineHiddenClass(
                  Objects.requireNonNull(file).readAllBytes(), /* initialize= */ true)
              .lookupClass()
              .getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor;
    } catch (IOException | IllegalAccessException e) {
      throw new LinkageError("cannot copy " + template.getName(), e);
    }
  }
}
