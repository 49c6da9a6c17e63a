package dev.ebb.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Makes the options before a nested command's name apply to it, as in {@code sources --url U
 * retire}.
 */
final class NestedCommands {
  private NestedCommands() {}

  /** Returns {@code arguments} with the nested command's name directly after its parent's. */
  static List<String> moveNameForward(List<String> arguments, CommandLine root) {
    CommandLine parent =
        arguments.isEmpty() ? null : root.getSubcommands().get(arguments.getFirst());
    for (int index = 1; parent != null && index < arguments.size(); index++) {
      OptionSpec option = parent.getCommandSpec().optionsMap().get(arguments.get(index));
      if (option != null) {
        index += option.arity().min();
      } else if (parent.getSubcommands().containsKey(arguments.get(index))) {
        var reordered = new ArrayList<>(arguments);
        reordered.add(1, reordered.remove(index));
        return reordered;
      }
    }
    return arguments;
  }
}
