package dev.ebb.cli.config;

import java.util.List;

/**
 * One key of a configuration file.
 *
 * @param location the file and the line, for error messages
 * @param values one for a scalar, each item of a list, or {@code KEY=VALUE} for each entry of a map
 */
record Setting(String location, String key, List<String> values) {
  String getOptionName() {
    return "--" + key;
  }

  List<String> toArguments() {
    return values.stream().map(value -> getOptionName() + "=" + value).toList();
  }
}
