package dev.ebb.cli.training;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ebb.cluster.Address;
import dev.ebb.state.objects.S3ObjectStore;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Has the S3 client load its classes, by requests to a loopback server with fixed responses. */
final class S3Training {
  private static final String HOST = "127.0.0.1";
  private static final byte[] LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>object</Key></Contents></ListBucketResult>"
          .getBytes(StandardCharsets.UTF_8);

  private S3Training() {}

  static void sendRequests() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0, "/", S3Training::respond);
    server.start();
    try (var store =
        S3ObjectStore.open(
            URI.create("s3://training"),
            URI.create("http://" + new Address(HOST, server.getAddress().getPort())),
            "us-east-1",
            StaticCredentialsProvider.create(AwsBasicCredentials.create("unused", "unused")))) {
      store.put("object", LISTING);
      store.get("object");
      store.read("object", ByteBuffer.allocate(LISTING.length), 0);
      store.listObjects("");
      store.delete("object");
    } finally {
      server.stop(0);
    }
  }

  private static void respond(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      if (!exchange.getRequestMethod().equals("GET")) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
        return;
      }
      boolean isRange = exchange.getRequestHeaders().containsKey("Range");
      exchange.sendResponseHeaders(
          isRange ? HttpURLConnection.HTTP_PARTIAL : HttpURLConnection.HTTP_OK, LISTING.length);
      exchange.getResponseBody().write(LISTING);
    }
  }
}
