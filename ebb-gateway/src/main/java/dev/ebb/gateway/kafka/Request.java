package dev.ebb.gateway.kafka;

import dev.ebb.gateway.handler.Exchange;
import java.util.function.Consumer;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * A parsed request.
 *
 * @param version the version of the response
 * @param heapBytes an estimate of the memory that it takes beyond its frame
 * @param hasResponse false for a Produce request with {@code acks=0}
 * @param maxBatchBytes the size of its largest record batch, or 0 if it has none
 * @param handler must run while the request's frame is valid, because records are views of it
 */
record Request(
    RequestHeader header,
    short version,
    int heapBytes,
    boolean hasResponse,
    int maxBatchBytes,
    Consumer<Exchange> handler) {}
