package dev.ebb.cli;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.cli.admin.AcceptLossCommand;
import dev.ebb.cli.admin.CoordinatorsCommand;
import dev.ebb.cli.admin.DeployCommand;
import dev.ebb.cli.admin.DrainCommand;
import dev.ebb.cli.admin.FeatureLevelCommand;
import dev.ebb.cli.admin.HistoryCommand;
import dev.ebb.cli.admin.PlanCommand;
import dev.ebb.cli.admin.ProfileCommand;
import dev.ebb.cli.admin.RecoverCommand;
import dev.ebb.cli.admin.ResumeCommand;
import dev.ebb.cli.admin.ScaleCommand;
import dev.ebb.cli.admin.SkipCommand;
import dev.ebb.cli.admin.StatusCommand;
import dev.ebb.cli.backup.BackupCommand;
import dev.ebb.cli.backup.RestoreCommand;
import dev.ebb.cli.config.ArgumentsFile;
import dev.ebb.cli.config.ConfigFile;
import dev.ebb.cli.connect.ConnectCommand;
import dev.ebb.cli.connect.SourcesCommand;
import dev.ebb.cli.credentials.CredentialsCommand;
import dev.ebb.cli.deadletter.DeadLettersCommand;
import dev.ebb.cli.local.LocalCommand;
import dev.ebb.cli.node.JvmThreadPriority;
import dev.ebb.cli.node.NodeCommand;
import dev.ebb.cli.options.Failures;
import dev.ebb.cli.options.Quantities;
import dev.ebb.cli.sql.SqlCommand;
import dev.ebb.cli.topic.ConsumeCommand;
import dev.ebb.cli.topic.ProduceCommand;
import dev.ebb.cli.topic.StateCommand;
import dev.ebb.cli.topic.TopicsCommand;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.system.ConfigurationException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code ebb.jar}. */
@Command(
    name = "ebb",
    description = "An elastic, exactly-once stream processor.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMAND_CLASSES =
      List.of(
          LocalCommand.class,
          NodeCommand.class,
          CredentialsCommand.class,
          StatusCommand.class,
          HistoryCommand.class,
          ProfileCommand.class,
          DeployCommand.class,
          SqlCommand.class,
          ProduceCommand.class,
          ConsumeCommand.class,
          ConnectCommand.class,
          SourcesCommand.class,
          TopicsCommand.class,
          StateCommand.class,
          DeadLettersCommand.class,
          PlanCommand.class,
          ScaleCommand.class,
          MigrateCommand.class,
          FeatureLevelCommand.class,
          DrainCommand.class,
          CoordinatorsCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          RecoverCommand.class,
          CompletionCommand.class,
          ResumeCommand.class,
          SkipCommand.class,
          AcceptLossCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // A restarted node may have a new address. The JVM would keep the old one for 30 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // During an outage of DNS, the clients of Raft, the store and the connectors keep the last one.
    Security.setProperty(
        "networkaddress.cache.stale.ttl", Long.toString(Duration.ofDays(365).toSeconds()));
    FeatureLevel.resetToMin();
    System.exit(runCommand(List.of(arguments)));
  }

  static int runCommand(List<String> arguments) {
    try {
      // Reading the options of all commands would delay a new worker by a third of a second.
      boolean isNode = !arguments.isEmpty() && arguments.getFirst().equals("node");
      if (isNode) {
        JvmThreadPriority.lowerBackgroundThreads();
      }
      CommandLine root = createCommandLine(isNode ? List.of(NodeCommand.class) : COMMAND_CLASSES);
      return root.execute(expandArguments(arguments, root).toArray(String[]::new));
    } catch (ConfigurationException failure) {
      return Failures.report(failure);
    }
  }

  static List<String> expandArguments(List<String> arguments, CommandLine root) {
    return ConfigFile.expandArguments(
        NestedCommands.moveNameForward(ArgumentsFile.expandArguments(arguments), root),
        Main::createCommandLine);
  }

  static CommandLine createCommandLine() {
    return createCommandLine(COMMAND_CLASSES);
  }

  private static CommandLine createCommandLine(List<Class<?>> commandClasses) {
    var commandLine = new CommandLine(new Main());
    commandClasses.forEach(commandLine::addSubcommand);
    commandLine
        .registerConverter(Duration.class, Quantities::parseDuration)
        .registerConverter(Address.class, Address::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler((failure, _, _) -> Failures.report(failure));
    ConfigFile.declareOption(commandLine);
    String version = "ebb " + Main.class.getPackage().getImplementationVersion();
    commandLine.getCommandSpec().version(version);
    commandLine.getSubcommands().values().forEach(each -> each.getCommandSpec().version(version));
    // bin/ebb handles these itself.
    commandLine
        .getHelpSectionMap()
        .put(
            CommandLine.Model.UsageMessageSpec.SECTION_KEY_FOOTER,
            help ->
                help.subcommands().isEmpty()
                    ? ""
                    : """
                      demo    Run a short day of the fleet pipeline, check it, and print the cost.
                      bench   Generate load, check the outputs, and measure.
                      frozen-engine
                              Run a command of release 0.5.0, for data that is not migrated.
                      create-aot-cache
                              Record what a node loads, so that later starts take less time.
                    """);
    return commandLine;
  }

  private static int reportUsageError(ParameterException failure) {
    String command = failure.getCommandLine().getCommandSpec().qualifiedName();
    return Failures.report(
        new ConfigurationException(failure.getMessage() + " (see '" + command + " --help')"));
  }
}
