package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Sends requests that the real clients would not, and shows responses that they hide. */
final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final Deque<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private int nextCorrelationId;

  RawClient(int port) throws IOException {
    socket = new Socket();
    // A small window, so that unread responses remain in the gateway.
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress("127.0.0.1", port));
    socket.setSoTimeout(20_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  /** Returns the frame of a request whose response {@link #readResponse} then expects. */
  byte[] prepareFrame(ApiMessage request, int version) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "raw", nextCorrelationId++);
    pendingHeaders.add(header);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    return ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array();
  }

  void sendRequest(ApiMessage request, int version) throws IOException {
    sendBytes(prepareFrame(request, version));
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Fails unless the next response answers the oldest pending request. */
  <T> T readResponse(Class<T> type) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    return type.cast(AbstractResponse.parseResponse(frame, pendingHeaders.remove()).data());
  }

  <T> T call(ApiMessage request, int version, Class<T> responseType) throws IOException {
    sendRequest(request, version);
    return readResponse(responseType);
  }

  void assertDisconnected() throws IOException {
    assertThat(readUntilDisconnected()).isZero();
  }

  /** Returns the number of bytes that arrive before the end of the stream or a reset. */
  long readUntilDisconnected() throws IOException {
    try {
      return input.transferTo(OutputStream.nullOutputStream());
    } catch (SocketException _) {
      return 0;
    }
  }

  /** Returns whether the next response arrives whole. */
  boolean skipResponse() throws IOException {
    try {
      input.skipNBytes(input.readInt());
      return true;
    } catch (EOFException | SocketException _) {
      return false;
    }
  }

  /** Closes with a reset, as a socket with an unread response does. */
  void resetConnection() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
