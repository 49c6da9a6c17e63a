package dev.ebb.worker.warmup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.worker.ownership.WorkerServices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the producers' batches from successive blocks of a task on another worker. */
final class SampleCollector implements Receiver<SampleMessage>, Cancellable {
  /** Smaller blocks mean a load that is too light to need compiled code. */
  private static final int MIN_BLOCK_RECORDS = 30;

  private static final int MAX_REQUEST_COUNT = 10;

  private final WorkerServices worker;
  private final TaskId task;
  private final Consumer<List<Bytes>> callback;
  private final Connection<SampleMessage> connection;
  private final List<Bytes> batches = new ArrayList<>();
  private long blockNumber = -1;
  private int recordCount;
  private int requestCount;

  /** {@code callback} gets no batches if the task has a light load, or its owner fails. */
  SampleCollector(
      WorkerServices worker, TaskId task, Address owner, Consumer<List<Bytes>> callback) {
    this.worker = worker;
    this.task = task;
    this.callback = callback;
    connection = worker.network().connect(owner, SampleMessage.PROTOCOL, worker.loop(), this);
    sendRequest();
  }

  @Override
  public void onMessage(Connection<SampleMessage> source, SampleMessage message) {
    if (message instanceof SampleMessage.Response response
        && response.blockNumber() != blockNumber) {
      blockNumber = response.blockNumber();
      recordCount += response.recordCount();
      batches.addAll(response.batches());
    }
    boolean isLight = recordCount < MIN_BLOCK_RECORDS;
    if (isLight || requestCount == MAX_REQUEST_COUNT) {
      cancel();
      callback.accept(isLight ? List.of() : batches);
    } else {
      worker.loop().schedule(worker.control().getFlushInterval(), this::sendRequest);
    }
  }

  @Override
  public void onClose(Connection<SampleMessage> source) {
    callback.accept(List.of());
  }

  @Override
  public void cancel() {
    connection.close();
  }

  private void sendRequest() {
    requestCount++;
    connection.send(new SampleMessage.Request(task));
  }
}
