package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.Input;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A record of an output topic, as text. */
record OutputRecord(String topic, String key, String value) {
  static Verdict verifyRecords(Input input, List<OutputRecord> records) {
    var outputs = new Outputs();
    records.forEach(record -> outputs.addRecord(record.toConsumerRecord(0), _ -> {}));
    return Verifier.verifyOutput(input, outputs.takeSnapshot());
  }

  /** Gives the alerts their depots' numbers in list order, as an alerting stage would. */
  static List<OutputRecord> numberAlerts(List<OutputRecord> records) {
    var lastNumbers = new HashMap<String, Long>();
    var numbered = new ArrayList<OutputRecord>();
    for (OutputRecord record : records) {
      numbered.add(
          record.topic.equals(Outputs.ALERTS)
              ? record.withField("number", lastNumbers.merge(record.key, 1L, Long::sum))
              : record);
    }
    return numbered;
  }

  JsonNode getField(String name) {
    return JsonMapper.shared().readTree(value).path(name);
  }

  OutputRecord withField(String name, Object fieldValue) {
    ObjectNode json = (ObjectNode) JsonMapper.shared().readTree(value);
    return new OutputRecord(topic, key, json.putPOJO(name, fieldValue).toString());
  }

  ConsumerRecord<byte[], byte[]> toConsumerRecord(long offset) {
    var record =
        new ConsumerRecord<>(
            topic,
            0,
            offset,
            key.getBytes(StandardCharsets.UTF_8),
            value.getBytes(StandardCharsets.UTF_8));
    if (topic.equals(Outputs.REJECTS)) {
      record.headers().add("error", new byte[] {'e'});
    }
    return record;
  }
}
