package dev.ebb.cluster.io;

/** A scheduled action or a registration that can be withdrawn. */
@FunctionalInterface
public interface Cancellable {
  void cancel();
}
