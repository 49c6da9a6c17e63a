package dev.ebb.clients;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/** An Apache Kafka cluster of one process. */
record KafkaBroker(String address, Program program) {
  /** That of the user "ebb" at the {@link #getSaslAddress SASL address}. */
  static final String PASSWORD = "correct-horse-battery";

  static KafkaBroker start(Path directory) throws IOException, InterruptedException {
    int port = FreePorts.findRange(3);
    String address = "127.0.0.1:" + port;
    Path configFile = directory.resolve("broker.properties");
    Files.writeString(
        configFile,
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%1$s,SASL_PLAINTEXT://127.0.0.1:%4$d,CONTROLLER://127.0.0.1:%2$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_plaintext.plain.sasl.jaas.config=%5$s required user_ebb="%6$s";
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=%3$s
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        """
            .formatted(
                address,
                port + 1,
                directory.resolve("broker"),
                port + 2,
                PlainLoginModule.class.getName(),
                PASSWORD));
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

  String getSaslAddress() {
    return "127.0.0.1:" + (Integer.parseInt(address.split(":")[1]) + 2);
  }
}
