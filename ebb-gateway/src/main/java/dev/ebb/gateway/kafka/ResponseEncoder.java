package dev.ebb.gateway.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.RequestHeader;

/** Serializes responses. */
final class ResponseEncoder {
  private ResponseEncoder() {}

  /** Returns the frame of {@code response}, with its size prefix. */
  static ByteBuffer encodeResponse(
      RequestHeader requestHeader, short version, ApiMessage response) {
    var header = new ResponseHeaderData().setCorrelationId(requestHeader.correlationId());
    short headerVersion = requestHeader.apiKey().responseHeaderVersion(version);
    var cache = new ObjectSerializationCache();
    int size = header.size(cache, headerVersion) + response.size(cache, version);
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + size).putInt(size);
    var output = new ByteBufferAccessor(frame);
    header.write(output, cache, headerVersion);
    response.write(output, cache, version);
    return frame.flip();
  }
}
