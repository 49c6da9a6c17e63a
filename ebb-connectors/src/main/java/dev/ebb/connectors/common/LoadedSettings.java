package dev.ebb.connectors.common;

import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.deploy.ContentStore;
import dev.ebb.gateway.rpc.RpcException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** A connector's settings on a worker, with its files and plugins in a private directory. */
public final class LoadedSettings implements AutoCloseable {
  private final Map<String, String> properties;
  private final List<Path> files = new ArrayList<>();
  private final Path directory;
  private final PluginClassLoader classLoader;

  /** Blocks while it downloads the plugins. */
  public LoadedSettings(
      ConnectorDefinition.Settings settings, ContentStore content, Path parentDirectory)
      throws IOException {
    var plugins = new ArrayList<byte[]>();
    for (String hash : settings.pluginHashes()) {
      try {
        plugins.add(content.getContent(hash));
      } catch (IOException failure) {
        // The command has uploaded it, so no operator must correct anything.
        throw ConnectorException.createOutage(new IOException("cannot download a plugin", failure));
      }
    }
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "");
    var urls = new ArrayList<URL>();
    for (byte[] plugin : plugins) {
      urls.add(writeFile(plugin, ".jar").toUri().toURL());
    }
    classLoader = new PluginClassLoader(urls);
    properties = new HashMap<>(settings.properties());
    for (var file : settings.files().entrySet()) {
      properties.put(file.getKey(), writeFile(file.getValue().toByteArray(), "").toString());
    }
  }

  public Map<String, String> getProperties() {
    return Collections.unmodifiableMap(properties);
  }

  /** Returns why a thread of the plugins has ended, or null. */
  public @Nullable Problem getThreadProblem() {
    return classLoader.threadProblem;
  }

  /**
   * Calls {@code work} with the plugins as the context class loader, which new threads inherit. It
   * throws only exceptions whose methods run no plugin's code, and no {@link Error}, which would
   * halt the worker.
   */
  public <T> T callWithPlugins(Callable<T> work) throws IOException, RejectedRecordException {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      return work.call();
    } catch (ConnectorException | RejectedRecordException | RpcException known) {
      throw known;
    } catch (Exception failure) {
      throw ConnectorException.copyFailure(failure);
    } catch (Throwable failure) {
      throw ConnectorException.createFailure(ConnectorException.describeFailure(failure));
    } finally {
      thread.setContextClassLoader(previous);
    }
  }

  @Override
  public void close() throws IOException {
    classLoader.close();
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
    Files.deleteIfExists(directory);
  }

  private Path writeFile(byte[] content, String suffix) throws IOException {
    files.add(Files.write(directory.resolve(files.size() + suffix), content));
    return files.getLast();
  }

  /** A node passes a thread's failure to its context class loader, if that is a handler. */
  private static final class PluginClassLoader extends URLClassLoader
      implements Thread.UncaughtExceptionHandler {
    static {
      registerAsParallelCapable();
    }

    private volatile @Nullable Problem threadProblem;

    PluginClassLoader(List<URL> urls) {
      super(urls.toArray(URL[]::new), LoadedSettings.class.getClassLoader());
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
      threadProblem =
          new Problem(
              Severity.FAILED,
              "its thread '%s' has failed: %s"
                  .formatted(thread.getName(), ConnectorException.describeFailure(failure)));
    }
  }
}
