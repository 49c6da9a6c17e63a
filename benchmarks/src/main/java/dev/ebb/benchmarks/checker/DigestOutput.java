package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Input;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The output of a synthetic pipeline. */
final class DigestOutput implements PipelineOutput {
  private final Input input;
  private final List<DigestBranch> branches;
  private final List<BranchSummary> received;
  private final Violations violations = new Violations();
  private long recordCount;

  DigestOutput(Input input, List<DigestBranch> branches) {
    this.input = input;
    this.branches = branches;
    this.received = createSummaries();
  }

  @Override
  public List<String> listTopics() {
    return branches.stream()
        .flatMap(branch -> Stream.of(branch.getSamplesTopic(), branch.getTotalsTopic()))
        .toList();
  }

  @Override
  public synchronized void addRecord(
      ConsumerRecord<byte[], byte[]> record, ReceiptListener listener) {
    recordCount++;
    String value = record.value() == null ? "" : new String(record.value(), StandardCharsets.UTF_8);
    try {
      long[] fields = Stream.of(value.split(",", -1)).mapToLong(Long::parseLong).toArray();
      if (!addFields(record.topic(), record.partition(), fields, listener)) {
        violations.add("unexpected record in '" + record.topic() + "'", value);
      }
    } catch (NumberFormatException _) {
      violations.add("malformed record in '" + record.topic() + "'", value);
    }
  }

  @Override
  public synchronized long getRecordCount() {
    return recordCount;
  }

  @Override
  public synchronized Totals getTotals() {
    return BranchSummary.sumTotals(received);
  }

  @Override
  public Verdict verifyRecords() {
    List<BranchSummary> expected =
        input
            .getTruckIds()
            .parallel()
            .collect(this::createSummaries, this::replayTruck, DigestOutput::mergeSummaries);
    var found = new Violations();
    synchronized (this) {
      found.addAll(violations);
      for (int i = 0; i < branches.size(); i++) {
        received.get(i).compareWith(expected.get(i), branches.get(i).name(), found);
      }
      return new Verdict(
          BranchSummary.sumTotals(expected), getTotals(), found.getCount(), found.getExamples());
    }
  }

  private boolean addFields(String topic, int partition, long[] fields, ReceiptListener listener) {
    for (int i = 0; i < branches.size(); i++) {
      if (fields.length == 4 && topic.equals(branches.get(i).getSamplesTopic())) {
        received.get(i).addSample((int) fields[0], (int) fields[1], fields[2], fields[3]);
        listener.recordReceipt((int) fields[0], fields[2], partition, /* isLowScore= */ false);
        return true;
      }
      if (fields.length == 2 && topic.equals(branches.get(i).getTotalsTopic())) {
        received.get(i).addTotal(fields[0], fields[1]);
        return true;
      }
    }
    return false;
  }

  private void replayTruck(List<BranchSummary> summaries, int truck) {
    var processors = new ArrayList<Consumer<Event.Position>>();
    for (int i = 0; i < branches.size(); i++) {
      BranchSummary summary = summaries.get(i);
      processors.add(
          branches
              .get(i)
              .createProcessor(
                  (copy, timestamp, digest, isSample) -> {
                    summary.addTotal(1, digest);
                    if (isSample) {
                      summary.addSample(truck, copy, timestamp, digest);
                    }
                  }));
    }
    input.replayTruck(
        truck,
        event -> {
          if (event instanceof Event.Position position) {
            processors.forEach(processor -> processor.accept(position));
          }
        });
  }

  private List<BranchSummary> createSummaries() {
    return Stream.generate(BranchSummary::new).limit(branches.size()).toList();
  }

  private static void mergeSummaries(List<BranchSummary> target, List<BranchSummary> source) {
    for (int i = 0; i < target.size(); i++) {
      target.get(i).addAll(source.get(i));
    }
  }
}
