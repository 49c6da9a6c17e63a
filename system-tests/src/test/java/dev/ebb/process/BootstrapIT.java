package dev.ebb.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.benchmarks.cluster.FreePorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootstrapIT {
  @TempDir private Path directory;

  @Test
  void producerBootstrapsFromACoordinatorThatIsNoWorker() throws Exception {
    int kafkaPort = FreePorts.findRange(2);
    var ebb = new EbbProcesses(directory);
    try {
      for (int id = 1; id <= 2; id++) {
        ebb.startEbb(
            List.of(
                "node",
                "--id=" + id,
                "--roles=" + (id == 1 ? "coordinator" : "worker"),
                "--port=" + (id == 1 ? kafkaPort : 0),
                "--internal-port=" + (id == 1 ? kafkaPort + 1 : 0),
                "--http-port=0",
                "--coordinators=1=127.0.0.1:" + (kafkaPort + 1),
                "--data=node-" + id,
                "--store=store",
                "--pipeline=fleet",
                "--max-workers=1",
                "--cores=1",
                "--memory=64m"));
      }
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + kafkaPort,
              "max.block.ms",
              EbbProcesses.TIMEOUT.toMillis());
      try (var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        assertThat(producer.send(new ProducerRecord<>("telemetry", "value")).get().offset())
            .isZero();
        assertThat(producer.partitionsFor("telemetry"))
            .allMatch(partition -> partition.leader().id() == 2);
      }
    } finally {
      ebb.stopProcesses();
    }
  }
}
