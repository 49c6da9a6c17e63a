package dev.ebb.benchmarks.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;

/**
 * Sends with librdkafka, through the input of a kcat process. It has only what a generator calls.
 */
public final class KcatProducer extends MockProducer<byte[], byte[]> {
  private final ProcessBuilder builder;
  private final List<PartitionInfo> partitions;
  private final ScheduledExecutorService flusher = Executors.newSingleThreadScheduledExecutor();
  private volatile Process process;

  /** {@code options} are those of kcat. {@code lookup} serves only to list the partitions. */
  public KcatProducer(List<String> options, Producer<byte[], byte[]> lookup) {
    partitions = lookup.partitionsFor(Generator.TOPIC);
    builder =
        new ProcessBuilder("kcat", "-E", "-P", "-t", Generator.TOPIC, "-K", "\t")
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.command().addAll(options);
    process = startProcess();
    var _ = flusher.scheduleWithFixedDelay(this::flushInput, 0, 2, TimeUnit.MILLISECONDS);
  }

  @Override
  public List<PartitionInfo> partitionsFor(String topic) {
    return partitions;
  }

  /** Never calls {@code callback}: {@link #flush} reports any failure. */
  @Override
  public synchronized Future<RecordMetadata> send(
      ProducerRecord<byte[], byte[]> record, Callback callback) {
    try {
      OutputStream input = process.getOutputStream();
      input.write(record.key());
      input.write('\t');
      input.write(record.value());
      input.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new CompletableFuture<>();
  }

  /** Only its exit shows that kcat has all acknowledgements, so this replaces the process. */
  @Override
  public synchronized void flush() {
    Process previous = process;
    process = startProcess();
    try {
      previous.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int exitCode = previous.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new KafkaException("kcat exited with code " + exitCode);
    }
  }

  @Override
  public void close(Duration timeout) {
    flusher.close();
    process.destroy();
  }

  private Process startProcess() {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flushInput() {
    try {
      process.getOutputStream().flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
