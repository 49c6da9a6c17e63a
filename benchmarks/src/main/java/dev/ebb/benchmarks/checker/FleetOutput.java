package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.reference.Alert;
import dev.ebb.benchmarks.workload.Input;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The output of the fleet pipeline. */
final class FleetOutput implements PipelineOutput {
  private final Input input;
  private final Outputs outputs = new Outputs();

  FleetOutput(Input input) {
    this.input = input;
  }

  @Override
  public List<String> listTopics() {
    return List.of(Outputs.ALERTS, Outputs.ROLLUPS, Outputs.REJECTS);
  }

  @Override
  public void addRecord(ConsumerRecord<byte[], byte[]> record, ReceiptListener listener) {
    outputs.addRecord(
        record,
        alert ->
            listener.recordReceipt(
                alert.truck(),
                alert.timestamp(),
                record.partition(),
                alert.type() == Alert.Type.LOW_SCORE));
  }

  @Override
  public long getRecordCount() {
    return outputs.getRecordCount();
  }

  @Override
  public Totals getTotals() {
    return outputs.getTotals();
  }

  @Override
  public Verdict verifyRecords() {
    return Verifier.verifyOutput(input, outputs.takeSnapshot());
  }
}
