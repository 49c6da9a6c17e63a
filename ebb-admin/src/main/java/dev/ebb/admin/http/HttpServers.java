package dev.ebb.admin.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.security.Tls;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Starts the JDK's HTTP server. */
public final class HttpServers {
  public static final int MAX_REQUESTS = 128;

  /** A connection that has sent nothing has no thread and no buffer. */
  static final int MAX_CONNECTIONS = 4096;

  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_HEADER_BYTES = 16 << 10;

  static {
    // The JDK reads these when it creates its first server, and has no other way to set them.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxReqTime", Long.toString(REQUEST_TIMEOUT.toSeconds()));
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(MAX_HEADER_BYTES));
    // Closing with an unread body resets the connection, and the client loses the response.
    // REQUEST_TIMEOUT bounds the drain.
    System.setProperty("sun.net.httpserver.drainAmount", Long.toString(Long.MAX_VALUE));
  }

  private HttpServers() {}

  /** Serves every path at {@code address} with {@code handler}, which may block. */
  public static HttpServer startServer(Address address, HttpHandler handler, @Nullable Tls tls) {
    try {
      var socketAddress = new InetSocketAddress(address.host(), address.port());
      HttpServer server =
          tls == null
              ? HttpServer.create(socketAddress, MAX_CONNECTIONS)
              : createTlsServer(socketAddress, tls);
      server.createContext("/", handler);
      server.setExecutor(new RequestExecutor());
      server.start();
      return server;
    } catch (IOException failure) {
      throw new ConfigurationException(
          "cannot serve HTTP on " + address + ": " + failure.getMessage(), failure);
    }
  }

  private static HttpsServer createTlsServer(InetSocketAddress address, Tls tls)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, MAX_CONNECTIONS);
    server.setHttpsConfigurator(
        new HttpsConfigurator(tls.getServerContext()) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters settings = getSSLContext().getDefaultSSLParameters();
            settings.setProtocols(new String[] {Tls.PROTOCOL});
            parameters.setSSLParameters(settings);
          }
        });
    return server;
  }
}
