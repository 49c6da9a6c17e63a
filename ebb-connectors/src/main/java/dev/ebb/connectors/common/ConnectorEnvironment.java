package dev.ebb.connectors.common;

import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.deploy.ContentStore;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.gateway.rpc.TopicClient;
import dev.ebb.worker.topic.TopicService;
import java.nio.file.Path;

/**
 * What connectors need of their worker.
 *
 * @param pendingBatches passes decoded records to the worker's tasks
 * @param topicClient reaches the partitions of all workers, for a preparation
 * @param directory for the files of the connectors' settings
 */
public record ConnectorEnvironment(
    EventLoop loop,
    ControlPlane control,
    TopicService topics,
    PendingBatches pendingBatches,
    TopicClient topicClient,
    ContentStore content,
    Path directory) {}
