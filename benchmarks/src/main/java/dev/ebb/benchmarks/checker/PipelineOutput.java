package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.Workload;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Collects a pipeline's output, and compares it with a reference. Thread-safe. */
public interface PipelineOutput {
  static PipelineOutput of(Workload workload) {
    return switch (workload.getPipeline()) {
      case FLEET -> new FleetOutput(workload);
      case REKEY -> new DigestOutput(workload, DigestBranch.REKEY);
      case FAN_OUT -> new DigestOutput(workload, DigestBranch.FAN_OUT);
    };
  }

  /** Returns the topics that the engine must have. */
  List<String> listTopics();

  /** Adds a record of those topics or of {@code dead-letters}. */
  void addRecord(ConsumerRecord<byte[], byte[]> record, ReceiptListener listener);

  long getRecordCount();

  Totals getTotals();

  /** Verifies the records so far as the complete output. */
  Verdict verifyRecords();
}
