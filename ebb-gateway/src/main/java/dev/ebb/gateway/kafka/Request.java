package dev.ebb.gateway.kafka;

import dev.ebb.gateway.handler.Exchange;
import java.util.function.Consumer;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * A parsed request.
 *
 * @param version the version of the response
 * @param heapBytes an estimate of the memory that it takes beyond its frame
 * @param handler must run while the request's frame is valid, because records are views of it
 */
record Request(
    RequestHeader header,
    short version,
    int heapBytes,
    RequestContent content,
    Consumer<Exchange> handler) {}
