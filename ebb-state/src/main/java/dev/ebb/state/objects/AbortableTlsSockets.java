package dev.ebb.state.objects;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * The JDK's TLS sockets, without lingering. By default, closing one waits for a blocked write,
 * which is what the timeout of an upload must end.
 */
final class AbortableTlsSockets extends SSLSocketFactory {
  /** The JDK reuses a connection only for the same factory. */
  static final AbortableTlsSockets INSTANCE = new AbortableTlsSockets();

  private AbortableTlsSockets() {}

  @Override
  public String[] getDefaultCipherSuites() {
    return getDelegate().getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return getDelegate().getSupportedCipherSuites();
  }

  @Override
  public Socket createSocket() throws IOException {
    return disableLinger(getDelegate().createSocket());
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return disableLinger(getDelegate().createSocket(socket, host, port, autoClose));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return disableLinger(getDelegate().createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return disableLinger(getDelegate().createSocket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return disableLinger(getDelegate().createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return disableLinger(getDelegate().createSocket(host, port, localHost, localPort));
  }

  private static SSLSocketFactory getDelegate() {
    return HttpsURLConnection.getDefaultSSLSocketFactory();
  }

  private static Socket disableLinger(Socket socket) throws IOException {
    socket.setSoLinger(true, 0);
    return socket;
  }
}
