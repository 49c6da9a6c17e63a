package dev.ebb.admin;

import dev.ebb.admin.http.HttpException;
import dev.ebb.admin.http.Request;
import dev.ebb.admin.http.Response;
import dev.ebb.admin.http.Route;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.security.Right;
import dev.ebb.deploy.ContentStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The routes by which {@code ebb deploy} transfers jars and files. A request must arrive within
 * seconds, so the content comes in parts, which wait in the object store until they are joined.
 */
public final class UploadRoutes {
  /** A web page of another origin cannot make a browser send this content type. */
  public static final String CONTENT_TYPE = "application/octet-stream";

  public static final int PART_BYTES = 1 << 20;
  public static final int MAX_PART_COUNT = 256;
  private static final String PART_PREFIX = "uploads/";
  private static final int PART_ID_LINE_BYTES = 37;
  private static final int DOWNLOAD_PART_BYTES = 8 << 20;
  private static final Pattern CONTENT_PART = Pattern.compile("([0-9a-f]{64})/([0-9]{1,9})");

  private final ObjectStore store;

  private UploadRoutes(ObjectStore store) {
    this.store = store;
  }

  public static List<Route> createRoutes(ObjectStore store) {
    var routes = new UploadRoutes(store);
    return List.of(
        new Route("POST", "/deployment/parts", Right.ADMINISTER, routes::storePart),
        new Route("POST", "/deployment/content", Right.ADMINISTER, routes::joinParts),
        new Route("GET", "/deployment/content/*", Right.ADMINISTER, routes::readPart));
  }

  private Response storePart(Request request) throws IOException {
    byte[] part = request.readBody(CONTENT_TYPE, PART_BYTES);
    UUID id = UUID.randomUUID();
    try {
      store.put(PART_PREFIX + id, part);
    } catch (IOException failure) {
      throw createStoreException(failure);
    }
    return Response.createJson(Map.of("id", id));
  }

  /** The body has one part's id on each line. */
  private Response joinParts(Request request) throws IOException {
    byte[] body = request.readBody(CONTENT_TYPE, MAX_PART_COUNT * PART_ID_LINE_BYTES);
    List<String> names =
        new String(body, StandardCharsets.US_ASCII)
            .lines()
            .map(UploadRoutes::parsePartName)
            .toList();
    try {
      var content = new ByteArrayOutputStream(names.size() * PART_BYTES);
      for (String name : names) {
        content.writeBytes(store.get(name));
        store.delete(name);
      }
      return Response.createJson(
          Map.of("hash", new ContentStore(store).putContent(content.toByteArray())));
    } catch (IOException failure) {
      throw createStoreException(failure);
    }
  }

  /** The path ends with HASH/OFFSET. */
  private Response readPart(Request request) {
    Matcher path = CONTENT_PART.matcher(request.pathSuffix());
    if (!path.matches()) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST,
          "the path must end with a SHA-256 hash and an offset");
    }
    try {
      byte[] content = new ContentStore(store).getContent(path.group(1));
      int start = Math.min(Integer.parseInt(path.group(2)), content.length);
      int end = Math.min(start + DOWNLOAD_PART_BYTES, content.length);
      return Response.createJson(
          Map.of("size", content.length, "part", Arrays.copyOfRange(content, start, end)));
    } catch (IOException failure) {
      throw createStoreException(failure);
    }
  }

  private static String parsePartName(String id) {
    try {
      return PART_PREFIX + UUID.fromString(id);
    } catch (IllegalArgumentException _) {
      throw new HttpException(
          HttpURLConnection.HTTP_BAD_REQUEST, "each line of the body must be the id of a part");
    }
  }

  private static HttpException createStoreException(IOException failure) {
    return new HttpException(
        HttpURLConnection.HTTP_UNAVAILABLE, "the object store has failed: " + failure);
  }
}
