package dev.ebb.clients;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Semaphore;
import javax.net.SocketFactory;

/** Pauses a JDBC client before the last byte of a statement that contains a given text. */
public final class PausingSocketFactory extends SocketFactory {
  static final Semaphore PAUSES = new Semaphore(0);
  static final Semaphore RESUMPTIONS = new Semaphore(0);

  private final String statementText;

  public PausingSocketFactory(String statementText) {
    this.statementText = statementText;
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (new String(bytes, offset, length, StandardCharsets.ISO_8859_1)
                .contains(statementText)) {
              out.write(bytes, offset, length - 1);
              PAUSES.release();
              RESUMPTIONS.acquireUninterruptibly();
              throw new IOException("the client has resumed");
            }
            out.write(bytes, offset, length);
          }
        };
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
