package dev.ebb.cli.config;

import dev.ebb.cluster.system.ConfigurationException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/**
 * Turns {@code --config FILE} into the options that the file names. One file serves all commands,
 * each of which takes the keys that it has options for.
 */
public final class ConfigFile {
  public static final String OPTION_NAME = "--config";

  /** A file's value is a node's, although other commands have an option of this name. */
  private static final String NODE_ID_KEY = "id";

  private ConfigFile() {}

  /** Adds the option to each subcommand of {@code root}, at any depth. */
  public static void declareOption(CommandLine root) {
    for (CommandLine command : root.getSubcommands().values()) {
      command
          .getCommandSpec()
          .addOption(
              OptionSpec.builder(OPTION_NAME)
                  .type(Path.class)
                  .paramLabel("FILE")
                  .description("A YAML file of options. The command line overrides it.")
                  .build());
      declareOption(command);
    }
  }

  /**
   * Returns {@code arguments} with the settings of their configuration file, if they name one.
   *
   * @param arguments begin with the names of the command and of its nested command, if any
   * @param parserFactory creates a parser for trial runs
   */
  public static List<String> expandArguments(
      List<String> arguments, Supplier<CommandLine> parserFactory) {
    if (arguments.stream().noneMatch(argument -> argument.startsWith(OPTION_NAME))) {
      return arguments;
    }
    CommandLine root = parserFactory.get();
    listCommands(root).forEach(command -> command.parser().collectErrors(true));
    List<CommandLine> path = root.parseArgs(arguments.toArray(String[]::new)).asCommandLineList();
    ParseResult given = path.getLast().getParseResult();
    if (!(given.matchedOptionValue(OPTION_NAME, null) instanceof Path file)) {
      return arguments;
    }
    CommandSpec command = given.commandSpec();
    int nameCount = path.size() - 1;
    var expanded = new ArrayList<>(arguments.subList(0, nameCount));
    for (Setting setting : new ConfigFileReader(file).readSettings()) {
      checkSetting(setting, root, command);
      if (setting.key().equals(NODE_ID_KEY) && !command.name().equals("node")) {
        continue;
      }
      OptionSpec option = command.findOption(setting.getOptionName());
      // The entries of a map are overridden one by one, since the later entry wins.
      if (option != null && (option.typeInfo().isMap() || !given.hasMatchedOption(option))) {
        expanded.addAll(setting.toArguments());
      }
    }
    expanded.addAll(arguments.subList(nameCount, arguments.size()));
    return expanded;
  }

  /** Returns the result of {@link #expandArguments} without the file, which may change later. */
  public static List<String> removeOption(List<String> expanded) {
    return IntStream.range(0, expanded.size())
        .filter(index -> index == 0 || !expanded.get(index - 1).equals(OPTION_NAME))
        .mapToObj(expanded::get)
        .filter(
            argument -> !argument.equals(OPTION_NAME) && !argument.startsWith(OPTION_NAME + "="))
        .toList();
  }

  /** Checks the keys of other commands too, so that any command finds a mistake in the file. */
  private static void checkSetting(Setting setting, CommandLine root, CommandSpec command) {
    CommandSpec owner =
        Stream.concat(Stream.of(command), listCommands(root))
            .filter(candidate -> listKeys(candidate).anyMatch(setting.key()::equals))
            .findFirst()
            .orElseThrow(() -> createUnknownKeyFailure(setting, root));
    String[] arguments = setting.toArguments().toArray(String[]::new);
    for (Exception error : owner.commandLine().parseArgs(arguments).errors()) {
      if (!(error instanceof MissingParameterException)) {
        throw new ConfigurationException(setting.location() + ": " + error.getMessage());
      }
    }
  }

  private static ConfigurationException createUnknownKeyFailure(Setting setting, CommandLine root) {
    String prefix = setting.key().toLowerCase(Locale.ROOT).replaceAll("(?s)^\\W*(.{0,3}).*", "$1");
    String similarKeys =
        listCommands(root)
            .flatMap(ConfigFile::listKeys)
            .filter(key -> key.startsWith(prefix))
            .distinct()
            .collect(Collectors.joining(", "));
    return new ConfigurationException(
        "%s: unknown key '%s'%s"
            .formatted(
                setting.location(),
                setting.key(),
                similarKeys.isEmpty() ? "" : "; similar keys: " + similarKeys));
  }

  private static Stream<CommandSpec> listCommands(CommandLine root) {
    return Stream.concat(
        Stream.of(root.getCommandSpec()),
        root.getSubcommands().values().stream().flatMap(ConfigFile::listCommands));
  }

  private static Stream<String> listKeys(CommandSpec command) {
    return command.options().stream()
        .filter(option -> !option.hidden() && !option.usageHelp() && !option.versionHelp())
        .map(OptionSpec::longestName)
        .filter(name -> !name.equals(OPTION_NAME))
        .map(name -> name.substring("--".length()));
  }
}
