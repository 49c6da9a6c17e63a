package dev.ebb.cli.warmup;

import java.io.PrintStream;

/**
 * Keeps a private cluster's messages out of the node's log, where they would pass for real ones.
 */
final class ThreadLogFilter extends PrintStream {
  private final String threadNamePrefix;

  private ThreadLogFilter(String threadNamePrefix) {
    super(System.err, /* autoFlush= */ true, System.err.charset());
    this.threadNamePrefix = threadNamePrefix;
  }

  static void discardOutput(String threadNamePrefix) {
    System.setErr(new ThreadLogFilter(threadNamePrefix));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (!Thread.currentThread().getName().startsWith(threadNamePrefix)) {
      super.write(bytes, offset, length);
    }
  }
}
