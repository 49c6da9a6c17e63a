package dev.ebb.cli.config;

import dev.ebb.cluster.io.ReadFailures;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Reads a YAML map. Scalars stay as they were typed, so that each option converts its own. */
record ConfigFileReader(Path file) {
  private static final int MAX_DEPTH = 100;

  List<Setting> readSettings() {
    return parseDocument().stream()
        .flatMap(root -> listEntries(root).entrySet().stream())
        .map(entry -> createSetting(entry.getKey(), entry.getValue()))
        .toList();
  }

  private Optional<Node> parseDocument() {
    try (InputStream input = Files.newInputStream(file)) {
      LoadSettings settings = LoadSettings.builder().build();
      // The file may be a pipe, which can be read only once.
      var text = new BufferedInputStream(input);
      text.mark(Integer.MAX_VALUE);
      checkDepth(new Parse(settings).parseInputStream(text));
      text.reset();
      return new Compose(settings).composeInputStream(text);
    } catch (MarkedYamlEngineException failure) {
      // The exception's own message quotes the line, which may hold a secret.
      throw new ConfigurationException(
          locate(failure.getProblemMark()) + ": invalid YAML: " + failure.getProblem());
    } catch (IOException | YamlEngineException failure) {
      throw new ConfigurationException(
          "cannot read --config " + file + ": " + ReadFailures.describeCause(failure), failure);
    }
  }

  /** The composer is recursive, and the parser is not. */
  private void checkDepth(Iterable<Event> events) {
    int depth = 0;
    for (Event event : events) {
      if (event instanceof CollectionEndEvent) {
        depth--;
      } else if (event instanceof CollectionStartEvent && ++depth > MAX_DEPTH) {
        throw new ConfigurationException(
            locate(event.getStartMark()) + ": a value is nested too deeply");
      }
    }
  }

  private Map<String, NodeTuple> listEntries(Node node) {
    if (!(node instanceof MappingNode mapping)) {
      throw createFailure(node, "expected lines of the form 'key: value'");
    }
    var entries = new LinkedHashMap<String, NodeTuple>();
    for (NodeTuple entry : mapping.getValue()) {
      String key = readScalar(entry.getKeyNode(), "a key");
      if (entries.put(key, entry) != null) {
        throw createFailure(entry.getKeyNode(), "the key '" + key + "' is repeated");
      }
    }
    return entries;
  }

  private Setting createSetting(String key, NodeTuple entry) {
    String subject = "the value of '" + key + "'";
    List<String> values =
        switch (entry.getValueNode()) {
          case SequenceNode list ->
              list.getValue().stream().map(item -> readScalar(item, subject)).toList();
          case MappingNode map ->
              listEntries(map).entrySet().stream()
                  .map(
                      item ->
                          item.getKey() + "=" + readScalar(item.getValue().getValueNode(), subject))
                  .toList();
          case Node scalar -> List.of(readScalar(scalar, subject));
        };
    return new Setting(locate(entry.getKeyNode().getStartMark()), key, values);
  }

  private String readScalar(Node node, String subject) {
    if (!(node instanceof ScalarNode scalar)) {
      throw createFailure(node, subject + " is nested too deeply");
    }
    if (scalar.isPlain() && scalar.getValue().isEmpty()) {
      throw createFailure(node, subject + " is missing");
    }
    return scalar.getValue();
  }

  private ConfigurationException createFailure(Node node, String problem) {
    return new ConfigurationException(locate(node.getStartMark()) + ": " + problem);
  }

  private String locate(Optional<Mark> mark) {
    return file + mark.map(position -> ":" + (position.getLine() + 1)).orElse("");
  }
}
