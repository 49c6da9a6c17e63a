package dev.ebb.peers.broker;

import kafka.Kafka;
import kafka.tools.StorageTool;

/** Formats the storage, then runs a broker. Arguments: its properties file, and the cluster id. */
public final class Broker {
  private Broker() {}

  public static void main(String[] args) {
    String[] formatArguments = {"format", "--config", args[0], "--cluster-id=" + args[1]};
    if (StorageTool.execute(formatArguments, System.out) != 0) {
      throw new IllegalStateException("could not format the storage of " + args[0]);
    }
    Kafka.main(new String[] {args[0]});
  }
}
