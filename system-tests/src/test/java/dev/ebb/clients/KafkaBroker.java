package dev.ebb.clients;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.Uuid;

/** An Apache Kafka cluster of one process. */
record KafkaBroker(String address, Program program) {
  static KafkaBroker start(Path directory) throws IOException, InterruptedException {
    int port = FreePorts.findRange(2);
    String address = "127.0.0.1:" + port;
    Path configFile = directory.resolve("broker.properties");
    Files.writeString(
        configFile,
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=%3$s
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
            .formatted(address, port + 1, directory.resolve("broker")));
    new Program(
            Client.append(
                Client.createKafkaCommand("kafka.tools.StorageTool"),
                "format --cluster-id=" + Uuid.randomUuid() + " --config " + configFile),
            directory)
        .awaitExit(0);
    return resume(address, directory);
  }

  /** Starts a broker on the files that an earlier one has left in {@code directory}. */
  static KafkaBroker resume(String address, Path directory) {
    Path configFile = directory.resolve("broker.properties");
    return new KafkaBroker(
        address,
        new Program(
            Client.append(Client.createKafkaCommand("kafka.Kafka"), configFile.toString()),
            directory));
  }
}
