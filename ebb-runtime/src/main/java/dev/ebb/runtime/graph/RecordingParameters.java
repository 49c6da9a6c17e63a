package dev.ebb.runtime.graph;

import dev.ebb.api.Parameters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Parameters that remember which of them the pipeline read, and which as files. */
public final class RecordingParameters implements Parameters {
  /** Loads the file of a parameter. */
  @FunctionalInterface
  public interface FileLoader {
    byte[] loadFile(String name, String value) throws IOException;
  }

  private final Map<String, String> values;
  private final FileLoader fileLoader;
  private final Set<String> readNames = new TreeSet<>();

  /** {@code fileLoader} must return a new array each time, which the pipeline may change. */
  public RecordingParameters(Map<String, String> values, FileLoader fileLoader) {
    this.values = values;
    this.fileLoader = fileLoader;
  }

  @Override
  public Optional<String> getString(String name) {
    readNames.add(name);
    return Optional.ofNullable(values.get(name));
  }

  @Override
  public Optional<byte[]> getFile(String name) {
    return getString(name).map(value -> loadFile(name, value));
  }

  /** Rejects a parameter that the pipeline never read, which is most likely misspelled. */
  public void requireAllRead() {
    for (String name : values.keySet()) {
      if (!readNames.contains(name)) {
        throw new IllegalArgumentException(
            "unknown parameter '" + name + "'; the pipeline reads " + readNames);
      }
    }
  }

  private byte[] loadFile(String name, String value) {
    try {
      return fileLoader.loadFile(name, value);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read file '" + value + "' of parameter '" + name + "'", e);
    }
  }
}
