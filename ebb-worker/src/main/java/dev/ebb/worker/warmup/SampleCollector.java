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
import java.util.concurrent.CompletableFuture;

/** Collects the producers' batches from successive blocks of a task on another worker. */
final class SampleCollector implements Receiver<SampleMessage>, Cancellable {
  /**
   * The cluster's load needs no compiled code if all source tasks together get fewer records during
   * the requests, which take about a second.
   */
  private static final int MIN_RECORD_COUNT = 1200;

  private static final int MAX_REQUEST_COUNT = 10;

  private final WorkerServices worker;
  private final TaskId task;
  private final int sourceTaskCount;
  private final Runnable onLoadKnown;
  private final Connection<SampleMessage> connection;
  private final List<Bytes> batches = new ArrayList<>();
  private final CompletableFuture<List<Bytes>> result = new CompletableFuture<>();
  private long blockNumber = -1;
  private long recordCount;
  private int requestCount;

  /** {@code onLoadKnown} runs as soon as {@link #isLight} is final. */
  SampleCollector(
      WorkerServices worker,
      TaskId task,
      int sourceTaskCount,
      Address owner,
      Runnable onLoadKnown) {
    this.sourceTaskCount = sourceTaskCount;
    this.worker = worker;
    this.task = task;
    this.onLoadKnown = onLoadKnown;
    connection = worker.network().connect(owner, SampleMessage.PROTOCOL, worker.loop(), this);
    sendRequest();
  }

  /** Returns whether the cluster has a light load, or the task's owner has failed. */
  boolean isLight() {
    return recordCount * sourceTaskCount < MIN_RECORD_COUNT;
  }

  CompletableFuture<List<Bytes>> getBatches() {
    return result;
  }

  @Override
  public void onMessage(Connection<SampleMessage> source, SampleMessage message) {
    boolean wasLight = isLight();
    if (message instanceof SampleMessage.Response response
        && response.blockNumber() != blockNumber) {
      // A response stands for all blocks since the previous one.
      long blockCount = blockNumber < 0 ? 1 : response.blockNumber() - blockNumber;
      blockNumber = response.blockNumber();
      recordCount += blockCount * response.recordCount();
      batches.addAll(response.batches());
    }
    if (requestCount == MAX_REQUEST_COUNT) {
      onClose(source);
    } else {
      worker.loop().schedule(worker.control().getFlushInterval(), this::sendRequest);
    }
    if (wasLight && !isLight()) {
      onLoadKnown.run();
    }
  }

  @Override
  public void onClose(Connection<SampleMessage> source) {
    cancel();
    if (isLight()) {
      onLoadKnown.run();
    }
  }

  @Override
  public void cancel() {
    connection.close();
    result.complete(List.copyOf(batches));
  }

  private void sendRequest() {
    requestCount++;
    connection.send(new SampleMessage.Request(task));
  }
}
