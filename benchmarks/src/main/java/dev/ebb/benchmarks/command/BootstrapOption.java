package dev.ebb.benchmarks.command;

import picocli.CommandLine.Option;

/** The address of an engine that is already running. */
final class BootstrapOption {
  @Option(
      names = "--bootstrap",
      paramLabel = "<host:port,...>",
      description = "The Kafka bootstrap servers.")
  String servers = "127.0.0.1:9092";
}
