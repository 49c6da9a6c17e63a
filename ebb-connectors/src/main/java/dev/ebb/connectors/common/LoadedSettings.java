package dev.ebb.connectors.common;

import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.deploy.ContentStore;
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

/** A connector's settings on a worker, with its files and plugins in a private directory. */
public final class LoadedSettings implements AutoCloseable {
  private final Map<String, String> properties;
  private final List<Path> files = new ArrayList<>();
  private final Path directory;
  private final URLClassLoader classLoader;

  /** Blocks while it downloads the plugins. */
  public LoadedSettings(
      ConnectorDefinition.Settings settings, ContentStore content, Path parentDirectory)
      throws IOException {
    var plugins = new ArrayList<byte[]>();
    for (String hash : settings.pluginHashes()) {
      plugins.add(content.getContent(hash));
    }
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "");
    var urls = new ArrayList<URL>();
    for (byte[] plugin : plugins) {
      urls.add(writeFile(plugin, ".jar").toUri().toURL());
    }
    classLoader = new URLClassLoader(urls.toArray(URL[]::new), getClass().getClassLoader());
    properties = new HashMap<>(settings.properties());
    for (var file : settings.files().entrySet()) {
      properties.put(file.getKey(), writeFile(file.getValue().toByteArray(), "").toString());
    }
  }

  public Map<String, String> getProperties() {
    return Collections.unmodifiableMap(properties);
  }

  /** Calls {@code work} with the plugins as the context class loader, which new threads inherit. */
  public <T> T callWithPlugins(Callable<T> work) throws Exception {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      return work.call();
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
}
