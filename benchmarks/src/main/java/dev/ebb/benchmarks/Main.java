package dev.ebb.benchmarks;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.Fault;
import dev.ebb.benchmarks.command.CheckCommand;
import dev.ebb.benchmarks.command.DemoCommand;
import dev.ebb.benchmarks.command.FencesCommand;
import dev.ebb.benchmarks.command.FleetCommand;
import dev.ebb.benchmarks.command.GenerateCommand;
import dev.ebb.benchmarks.command.RecordsCommand;
import dev.ebb.benchmarks.command.RunCommand;
import dev.ebb.benchmarks.command.SearchCommand;
import dev.ebb.benchmarks.generator.Rendezvous;
import dev.ebb.benchmarks.search.Step;
import dev.ebb.benchmarks.workload.PipelineKind;
import dev.ebb.benchmarks.workload.RateProfile;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code ebb bench} command line. */
@Command(
    name = "ebb bench",
    description = "Generates load for the fleet pipeline, and checks every answer.",
    subcommands = {
      FleetCommand.class,
      DemoCommand.class,
      FencesCommand.class,
      RunCommand.class,
      GenerateCommand.class,
      CheckCommand.class,
      RecordsCommand.class,
      SearchCommand.class
    },
    scope = ScopeType.INHERIT,
    sortOptions = false,
    showDefaultValues = true,
    usageHelpAutoWidth = true)
public final class Main {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|)");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  private Main() {}

  public static void main(String[] args) {
    System.exit(createCommandLine().execute(args));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, createConverter(Main::parseDuration))
        .registerConverter(RateProfile.class, createConverter(RateProfile::parse))
        .registerConverter(PipelineKind.class, createConverter(PipelineKind::parse))
        .registerConverter(Rendezvous.class, createConverter(Rendezvous::parse))
        .registerConverter(Step.class, createConverter(Step::parse))
        .registerConverter(CpuSet.class, createConverter(CpuSet::parse))
        .registerConverter(Fault.class, createConverter(Fault::parse))
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              commandLine.getErr().println("error: " + describeFailure(exception));
              return CommandLine.ExitCode.SOFTWARE;
            });
  }

  private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a duration such as 500ms, 40s or 2m, but got '" + text + "'");
    }
    long amount = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofSeconds(amount);
    };
  }

  /** Joins the messages of the causal chain, without those that a wrapper already quotes. */
  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (failure instanceof ExecutionException && cause != null) {
      return describeFailure(cause);
    }
    String message = failure.getMessage();
    if (message == null || failure instanceof java.nio.file.FileSystemException) {
      message = failure.toString();
    }
    String causeMessage = cause == null ? "" : describeFailure(cause);
    return message.contains(causeMessage) ? message : message + ": " + causeMessage;
  }
}
