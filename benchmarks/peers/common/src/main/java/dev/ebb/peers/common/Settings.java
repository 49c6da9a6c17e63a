package dev.ebb.peers.common;

import java.io.IOException;
import java.io.Reader;
import java.io.Serializable;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The properties of a setup file. The harness adds the addresses and paths of the run. */
public record Settings(Map<String, String> values) implements Serializable {
  public Settings {
    values = new TreeMap<>(values);
  }

  public static Settings readFile(Path file) throws IOException {
    var properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    return new Settings(
        properties.stringPropertyNames().stream()
            .collect(Collectors.toMap(name -> name, properties::getProperty)));
  }

  public void writeFile(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      toProperties().store(writer, null);
    }
  }

  public String getString(String name) {
    String value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the setup has no setting '" + name + "'");
    }
    return value;
  }

  public int getInt(String name) {
    try {
      return Integer.parseInt(getString(name));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("setting '" + name + "' must be an integer", e);
    }
  }

  public boolean isEnabled(String name) {
    return Boolean.parseBoolean(getString(name));
  }

  /** Returns the value split at white space. */
  public List<String> getWords(String name) {
    return Arrays.stream(getString(name).split("\\s+")).filter(word -> !word.isEmpty()).toList();
  }

  /** Returns the settings whose names start with {@code prefix}, without it. */
  public Settings getSection(String prefix) {
    return new Settings(
        values.keySet().stream()
            .filter(name -> name.startsWith(prefix))
            .collect(Collectors.toMap(name -> name.substring(prefix.length()), this::getString)));
  }

  public Settings withOverrides(Map<String, String> overrides) {
    var merged = new HashMap<>(values);
    merged.putAll(overrides);
    return new Settings(merged);
  }

  /** Returns the settings of a Kafka client: the section {@code prefix}, and the brokers. */
  public Properties getClientProperties(String prefix) {
    return getSection(prefix)
        .withOverrides(Map.of("bootstrap.servers", getString("bootstrap")))
        .toProperties();
  }

  public Properties toProperties() {
    var properties = new Properties();
    properties.putAll(values);
    return properties;
  }
}
