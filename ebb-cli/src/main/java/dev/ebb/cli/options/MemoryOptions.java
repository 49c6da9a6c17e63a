package dev.ebb.cli.options;

import com.sun.management.OperatingSystemMXBean;
import dev.ebb.cluster.system.ConfigurationException;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The size of a worker's state cache. */
public final class MemoryOptions {
  private static final long MIN_CACHE_BYTES = 64L << 20;

  /** The Java heap, compiled code and network buffers. */
  private static final long RUNTIME_BYTES = 1536L << 20;

  /** What a coordinator's JVM reaches with large metadata or many HTTP clients. */
  private static final long COORDINATOR_BYTES = 1024L << 20;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteCountConverter.class,
      description = "State cache per worker, such as 512m. Default: from the machine's memory.")
  private @Nullable Long cacheBytes;

  /**
   * Returns the cache size of each of {@code workerCount} workers that share this machine.
   *
   * @param hasCoordinator whether each worker's node also runs a coordinator
   */
  public long getCacheBytes(int workerCount, boolean hasCoordinator) {
    if (cacheBytes == null) {
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      return chooseCacheBytes(system.getTotalMemorySize() / workerCount, hasCoordinator);
    }
    if (cacheBytes < 1 << 20) {
      throw new ConfigurationException("--memory is " + cacheBytes + " bytes; the minimum is 1m");
    }
    return cacheBytes;
  }

  static long chooseCacheBytes(long nodeBytes, boolean hasCoordinator) {
    long availableBytes = nodeBytes - RUNTIME_BYTES - (hasCoordinator ? COORDINATOR_BYTES : 0);
    // The other half is left to the page cache, which holds the state files.
    return Math.max(MIN_CACHE_BYTES, availableBytes / 2);
  }

  static final class ByteCountConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Quantities.parseByteCount(text);
    }
  }
}
