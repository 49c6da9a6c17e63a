package dev.ebb.process;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import software.amazon.awssdk.utils.Md5Utils;

/** One S3 bucket in memory, on a loopback port, whose uploads can fail without an error status. */
final class FaultyS3Server implements AutoCloseable {
  enum Fault {
    /** One bit of the content changes in transit. */
    CORRUPTION,
    /** The object is not stored, and the response has status 200 and an error body. */
    ERROR_BODY
  }

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final List<byte[]> uploads = new ArrayList<>();
  private final HttpServer server;
  private Fault fault;
  private int faultCount;
  private String lastAuthorization;

  FaultyS3Server() throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    server = HttpServer.create(address, 0, "/", this::handleRequest);
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Applies {@code newFault}, which may be null, to all further uploads that are not empty. */
  synchronized void setFault(Fault newFault) {
    fault = newFault;
    faultCount = 0;
  }

  /** Returns whether any upload so far has contained {@code text}. */
  synchronized boolean hasStoredText(String text) {
    return uploads.stream()
        .anyMatch(content -> new String(content, StandardCharsets.ISO_8859_1).contains(text));
  }

  synchronized int getFaultCount() {
    return faultCount;
  }

  synchronized String getLastAuthorization() {
    return lastAuthorization;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      lastAuthorization = exchange.getRequestHeaders().getFirst("Authorization");
      String key = exchange.getRequestURI().getPath().replaceFirst("^/bucket/?", "");
      switch (exchange.getRequestMethod()) {
        case "PUT" -> putObject(exchange, key);
        case "DELETE" -> {
          objects.remove(key);
          sendResponse(exchange, 204, "");
        }
        case String _ when key.isEmpty() -> listObjects(exchange);
        default -> getObject(exchange, key);
      }
    }
  }

  private void putObject(HttpExchange exchange, String key) throws IOException {
    byte[] content = readContent(exchange);
    if (fault != null && content.length > 0) {
      faultCount++;
      if (fault == Fault.ERROR_BODY) {
        sendResponse(exchange, 200, "<Error><Code>InternalError</Code></Error>");
        return;
      }
      content[content.length - 1] ^= 1;
    }
    String checksum = exchange.getRequestHeaders().getFirst("Content-MD5");
    if (checksum != null && !checksum.equals(Md5Utils.md5AsBase64(content))) {
      sendResponse(exchange, 400, "<Error><Code>BadDigest</Code></Error>");
    } else if (!meetsPrecondition(exchange, objects.get(key))) {
      sendResponse(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
    } else {
      objects.put(key, content);
      uploads.add(content);
      exchange.getResponseHeaders().add("ETag", computeEtag(content));
      sendResponse(exchange, 200, "");
    }
  }

  /** Without TLS, the SDK sends a body in signed chunks, each after a line with its length. */
  private static byte[] readContent(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (!exchange.getRequestHeaders().containsKey("x-amz-decoded-content-length")) {
      return body;
    }
    var content = new ByteArrayOutputStream();
    Matcher header =
        Pattern.compile("(\\p{XDigit}+);chunk-signature=\\w+\r\n")
            .matcher(new String(body, StandardCharsets.ISO_8859_1));
    for (int position = 0; header.find(position); ) {
      int length = Integer.parseInt(header.group(1), 16);
      content.write(body, header.end(), length);
      position = header.end() + length;
    }
    return content.toByteArray();
  }

  private static boolean meetsPrecondition(HttpExchange exchange, byte[] content) {
    String expectedEtag = exchange.getRequestHeaders().getFirst("If-Match");
    return expectedEtag != null
        ? content != null && expectedEtag.equals(computeEtag(content))
        : content == null || !exchange.getRequestHeaders().containsKey("If-None-Match");
  }

  private static String computeEtag(byte[] content) {
    return '"' + HexFormat.of().formatHex(Md5Utils.computeMD5Hash(content)) + '"';
  }

  private void getObject(HttpExchange exchange, String key) throws IOException {
    byte[] content = objects.get(key);
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (content == null) {
      sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
    } else if (range == null) {
      exchange.getResponseHeaders().add("ETag", computeEtag(content));
      sendResponse(exchange, 200, content);
    } else {
      String[] bounds = range.split("[=-]", 3);
      int end = Math.min(Integer.parseInt(bounds[2]) + 1, content.length);
      sendResponse(exchange, 206, Arrays.copyOfRange(content, Integer.parseInt(bounds[1]), end));
    }
  }

  private void listObjects(HttpExchange exchange) throws IOException {
    String prefix = exchange.getRequestURI().getQuery().replaceFirst(".*prefix=([^&]*).*", "$1");
    String contents =
        objects.keySet().stream()
            .filter(key -> key.startsWith(prefix))
            .map("<Contents><Key>%s</Key></Contents>"::formatted)
            .collect(Collectors.joining());
    sendResponse(
        exchange,
        200,
        "<ListBucketResult><IsTruncated>false</IsTruncated>" + contents + "</ListBucketResult>");
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    sendResponse(exchange, status, body.getBytes(StandardCharsets.UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
