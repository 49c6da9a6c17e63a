package dev.ebb.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaClientsTest {
  @ParameterizedTest
  @CsvSource({
    "batch.size, 131072, 131072",
    "batch.size, 1310720000, 1048576",
    "buffer.memory, ' 5242880000', 33554432"
  })
  void boundsWhatAProducerAllocates(String name, String value, String expectedValue) {
    assertThat(KafkaClients.createConfig(Map.of(name, value))).containsEntry(name, expectedValue);
  }
}
