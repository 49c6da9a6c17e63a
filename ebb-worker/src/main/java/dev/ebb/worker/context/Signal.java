package dev.ebb.worker.context;

/** Tells a part of a task that a wait has ended, in a part that must not depend on it. */
public final class Signal implements Runnable {
  private Runnable listener = () -> {};

  public void setListener(Runnable listener) {
    this.listener = listener;
  }

  @Override
  public void run() {
    listener.run();
  }
}
