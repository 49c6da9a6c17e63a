package dev.ebb.cli.connect;

import picocli.CommandLine.Command;

/** {@code ebb connect}. */
@Command(
    name = "connect",
    description = "Copy records between a topic and another system. The workers do the copying.",
    subcommands = {
      KafkaSourceCommand.class,
      KafkaSinkCommand.class,
      JdbcSinkCommand.class,
      HttpSinkCommand.class,
      PluginSinkCommand.class,
      ListConnectorsCommand.class,
      ChangeCommands.Stop.class,
      ChangeCommands.Rewind.class,
      ChangeCommands.Skip.class,
      ChangeCommands.Remove.class
    })
public final class ConnectCommand {}
