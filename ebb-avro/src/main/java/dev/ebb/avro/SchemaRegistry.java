package dev.ebb.avro;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.external.ReplaceableValue;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A schema registry with Confluent's REST API. Creating one makes no request. */
public final class SchemaRegistry {
  static final int SCHEMA_NOT_FOUND = 40403;

  private static final Logger LOG = LoggerFactory.getLogger(SchemaRegistry.class);

  /** The schema is incompatible with the subject's, or invalid. */
  private static final Set<Integer> REFUSALS = Set.of(409, 40901, 42201);

  /** The user may not write, or the registry is read-only. */
  private static final Set<Integer> DENIALS = Set.of(403, 40301, 42205);

  private static final Set<Integer> REGISTRATION_ERRORS =
      Stream.concat(REFUSALS.stream(), DENIALS.stream()).collect(Collectors.toUnmodifiableSet());

  private static final Set<Integer> LOOKUP_ERRORS = Set.of(40401, SCHEMA_NOT_FOUND);

  /** The subject, or its version, does not exist. */
  private static final Set<Integer> REFERENCE_ERRORS = Set.of(40401, 40402);

  /** A subject lacks a schema that the user may not register. */
  private static final class DenialException extends IOException {
    private DenialException(String message) {
      super(message);
    }
  }

  private final RegistryClient client;

  /** An id that the registry has returned before, or -1. */
  private volatile int existingId = -1;

  private SchemaRegistry(RegistryClient client) {
    this.client = client;
  }

  /** Returns the registry at {@code url}, such as {@code https://registry:8081}. */
  public static SchemaRegistry at(String url) {
    return new SchemaRegistry(new RegistryClient(parseUrl(url), null));
  }

  /** Returns this registry with the {@code USER:PASSWORD} that {@code file} holds on each node. */
  public SchemaRegistry withCredentialsFile(Path file) {
    return new SchemaRegistry(new RegistryClient(client.url(), file));
  }

  /**
   * The value has the schema and those that it refers to, one per line and the schema last. A
   * replacement is empty if it is no Avro schema.
   */
  ReplaceableValue lookUpSchema(int id) {
    return new ReplaceableValue(client.url() + getIdPath(id)) {
      @Override
      public Optional<Bytes> fetch() throws IOException {
        try {
          return id < 0 ? Optional.empty() : fetchSchemas(id);
        } catch (RegistryClient.RefusalException refusal) {
          return confirmRefusal(id, refusal);
        }
      }

      // An id that the registry has lost keeps its schema, which running producers still use.
      @Override
      public Optional<Bytes> fetchReplacement(Bytes latest) throws IOException {
        JsonNode found = fetchId(id);
        return (isAvro(found) ? collectSchemas(found) : Optional.of(Bytes.EMPTY))
            .filter(schemas -> !schemas.equals(latest));
      }
    };
  }

  void recordExistingId(int id) {
    existingId = id;
  }

  /**
   * The value is the schema's id, as a message has it. A replacement is empty if the schema has
   * lost its id and gets no other.
   */
  ReplaceableValue registerSchema(String subject, Schema schema) {
    String path = getVersionsPath(subject);
    JsonNode request = RegistryClient.MAPPER.createObjectNode().put("schema", schema.toString());
    return new ReplaceableValue(client.url() + path + " " + schema) {
      @Override
      public Optional<Bytes> fetch() throws IOException {
        JsonNode response = client.sendRequest(path, request, REGISTRATION_ERRORS);
        if (DENIALS.contains(response.path("error_code").asInt())) {
          String denial = response.path("message").asText();
          response = client.sendRequest(getSubjectPath(subject), request, LOOKUP_ERRORS);
          if (response.has("error_code")) {
            throw new DenialException(
                "subject '%s' at %s lacks the format's schema, and its registration is denied: %s"
                    .formatted(subject, client.url(), denial));
          }
        }
        if (response.has("error_code")) {
          LOG.warn("The registry refuses a schema for subject '{}': {}", subject, response);
          return Optional.empty();
        }
        if (!response.path("id").isInt()) {
          throw new IOException(client.url() + path + " has answered without an id");
        }
        return Optional.of(
            Bytes.wrap(
                ByteBuffer.allocate(Integer.BYTES).putInt(response.get("id").asInt()).array()));
      }

      // It reads the id first, since a registration would restore a subject that was deleted.
      @Override
      public Optional<Bytes> fetchReplacement(Bytes latest) throws IOException {
        boolean isReassigned = false;
        if (latest.length() > 0) {
          try {
            JsonNode found = fetchId(ByteBuffer.wrap(latest.toByteArray()).getInt());
            if (hasSchema(found, schema)) {
              return Optional.empty();
            }
            isReassigned = !found.has("error_code");
            if (!isReassigned && isEmpty()) {
              // It may get its old ids back, and a registration would take one of them.
              return Optional.empty();
            }
          } catch (RegistryClient.RefusalException refusal) {
            LOG.debug("The id may now belong to a subject that the user cannot read", refusal);
          }
        }
        try {
          return Optional.of(fetch().orElse(Bytes.EMPTY)).filter(id -> !id.equals(latest));
        } catch (DenialException denial) {
          if (!isReassigned) {
            throw denial; // A registry denies registrations while it imports its old ids.
          }
          LOG.warn(
              "The registry has given a format's id to another schema: {}", denial.getMessage());
          return Optional.of(Bytes.EMPTY);
        }
      }
    };
  }

  /** An id is at fault if the registry returns another, and then still refuses this one. */
  private Optional<Bytes> confirmRefusal(int id, IOException refusal) throws IOException {
    int otherId = existingId;
    if (otherId < 0 || fetchSchemas(otherId).isEmpty()) {
      throw refusal;
    }
    try {
      return fetchSchemas(id);
    } catch (RegistryClient.RefusalException repeated) {
      LOG.warn("The values of schema {} are dead letters: {}", id, repeated.getMessage());
      return Optional.empty();
    }
  }

  private Optional<Bytes> fetchSchemas(int id) throws IOException {
    return collectSchemas(fetchId(id));
  }

  private JsonNode fetchId(int id) throws IOException {
    return client.sendRequest(getIdPath(id), null, Set.of(SCHEMA_NOT_FOUND));
  }

  private boolean isEmpty() throws IOException {
    return client.sendRequest(RegistryClient.SUBJECTS_PATH, null, Set.of()).isEmpty();
  }

  private static boolean isAvro(JsonNode found) {
    return found.path("schemaType").asText("AVRO").equals("AVRO");
  }

  private boolean hasSchema(JsonNode found, Schema schema) throws IOException {
    return collectSchemas(found).stream()
        .flatMap(text -> WriterSchemas.parseCandidates(text).stream())
        .anyMatch(schema::equals);
  }

  private Optional<Bytes> collectSchemas(JsonNode found) throws IOException {
    var lines = new LinkedHashSet<String>();
    return isAvro(found) && tryCollectSchemas(found, lines)
        ? Optional.of(Bytes.wrap(String.join("\n", lines).getBytes(StandardCharsets.UTF_8)))
        : Optional.empty();
  }

  /** Returns false if the registry lacks the schema or one that it refers to. */
  private boolean tryCollectSchemas(JsonNode found, Set<String> lines) throws IOException {
    if (found.has("error_code")) {
      return false;
    }
    if (!found.path("schema").isTextual()) {
      throw new IOException(client.url() + " has answered without a schema");
    }
    for (JsonNode reference : found.path("references")) {
      String path =
          "%s/%d?deleted=true"
              .formatted(
                  getVersionsPath(reference.path("subject").asText()),
                  reference.path("version").asInt());
      if (!tryCollectSchemas(client.sendRequest(path, null, REFERENCE_ERRORS), lines)) {
        return false;
      }
    }
    lines.add(RegistryClient.MAPPER.readTree(found.get("schema").asText()).toString());
    return true;
  }

  private static String getIdPath(int id) {
    return "/schemas/ids/" + id;
  }

  private static String getVersionsPath(String subject) {
    return getSubjectPath(subject) + "/versions";
  }

  private static String getSubjectPath(String subject) {
    return "/subjects/" + URLEncoder.encode(subject, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static URI parseUrl(String text) {
    URI url = URI.create(text.strip().replaceAll("/+$", ""));
    if (url.getUserInfo() != null) {
      throw new IllegalArgumentException(
          "the registry's URL is stored and displayed, so give its password with"
              + " withCredentialsFile");
    }
    if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
      throw new IllegalArgumentException(
          "the registry's URL must be like https://HOST:PORT, but is '" + text + "'");
    }
    return url;
  }
}
