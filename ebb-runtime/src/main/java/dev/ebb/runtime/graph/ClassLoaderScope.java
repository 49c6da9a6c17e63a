package dev.ebb.runtime.graph;

import org.jspecify.annotations.Nullable;

/**
 * Replaces the current thread's context class loader until it is closed. Libraries find the service
 * providers and resources of a pipeline's jar through that loader.
 */
public final class ClassLoaderScope implements AutoCloseable {
  private final @Nullable ClassLoader previous = getCurrentLoader();

  public ClassLoaderScope(@Nullable ClassLoader loader) {
    Thread.currentThread().setContextClassLoader(loader);
  }

  static @Nullable ClassLoader getCurrentLoader() {
    return Thread.currentThread().getContextClassLoader();
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previous);
  }
}
