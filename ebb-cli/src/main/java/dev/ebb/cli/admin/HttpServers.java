package dev.ebb.cli.admin;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cli.options.ConfigurationException;
import dev.ebb.cluster.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;

/** Starts the JDK's HTTP server. */
public final class HttpServers {
  private static final int THREAD_COUNT = 8;

  private HttpServers() {}

  /** Serves every path at {@code address} with {@code handler}, which may block. */
  public static HttpServer startServer(Address address, HttpHandler handler) {
    try {
      var socketAddress = new InetSocketAddress(address.host(), address.port());
      HttpServer server = HttpServer.create(socketAddress, 0, "/", handler);
      server.setExecutor(
          Executors.newFixedThreadPool(
              THREAD_COUNT, Thread.ofPlatform().name("http-", 1).daemon().factory()));
      server.start();
      return server;
    } catch (IOException failure) {
      throw new ConfigurationException(
          "cannot serve HTTP on " + address + ": " + failure.getMessage(), failure);
    }
  }
}
