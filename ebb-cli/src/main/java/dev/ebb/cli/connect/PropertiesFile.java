package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.ReadFailures;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Reads the files that a connector's options name. No error quotes their content. */
final class PropertiesFile {
  private PropertiesFile() {}

  /** Returns a mutable map, which is empty if {@code file} is null. */
  static Map<String, String> readProperties(@Nullable Path file) {
    var properties = new Properties();
    if (file != null) {
      try {
        properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
      } catch (IOException | IllegalArgumentException e) {
        throw new ConfigurationException(
            "cannot read the properties in " + file + ": " + ReadFailures.describeCause(e), e);
      }
    }
    var values = new HashMap<String, String>();
    properties
        .stringPropertyNames()
        .forEach(name -> values.put(name, properties.getProperty(name)));
    return values;
  }

  static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot read " + file + ": " + ReadFailures.describeCause(e), e);
    }
  }

  /** Removes the properties that name files on this machine, and returns their contents. */
  static Map<String, Bytes> takeFiles(Map<String, String> properties, List<String> names) {
    var files = new HashMap<String, Bytes>();
    for (String name : names) {
      String path = properties.remove(name);
      if (path != null) {
        files.put(name, Bytes.wrap(readBytes(Path.of(path.strip()))));
      }
    }
    return files;
  }
}
