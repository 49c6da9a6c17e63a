package dev.ebb.avro;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/**
 * Parses a registered schema with its references. Those may have several versions of one type, of
 * which a writer has used one throughout.
 */
final class WriterSchemas {
  private static final int MAX_CANDIDATE_COUNT = 64;

  private WriterSchemas() {}

  /**
   * Returns a schema for each choice of versions.
   *
   * @param text has one schema per line, and the writer's last
   */
  static List<Schema> parseCandidates(Bytes text) {
    List<String> lines = text.decodeUtf8().lines().toList();
    var versionsByName = new LinkedHashMap<String, List<String>>();
    for (String line : lines.subList(0, lines.size() - 1)) {
      versionsByName.computeIfAbsent(readFullName(line), _ -> new ArrayList<>()).add(line);
    }
    versionsByName.putLast(readFullName(lines.getLast()), List.of(lines.getLast()));
    List<List<String>> choices = List.of(List.of());
    for (List<String> versions : versionsByName.values()) {
      if (choices.size() * versions.size() > MAX_CANDIDATE_COUNT) {
        throw new DecodingException(
            "the schema's references allow over " + MAX_CANDIDATE_COUNT + " choices of versions");
      }
      choices =
          choices.stream()
              .flatMap(
                  chosen ->
                      versions.stream()
                          .map(line -> Stream.concat(chosen.stream(), Stream.of(line)).toList()))
              .toList();
    }
    return choices.stream().map(WriterSchemas::parseLast).toList();
  }

  /** Within one schema, a chosen version may refer to a type that follows it. */
  private static Schema parseLast(List<String> lines) {
    String fields =
        IntStream.range(0, lines.size())
            .mapToObj(index -> "{\"name\":\"f%d\",\"type\":%s}".formatted(index, lines.get(index)))
            .collect(Collectors.joining(","));
    return new Schema.Parser(NameValidator.NO_VALIDATION)
        .setValidateDefaults(false)
        .parse("{\"type\":\"record\",\"name\":\"EbbReferences\",\"fields\":[" + fields + "]}")
        .getFields()
        .getLast()
        .schema();
  }

  /** Returns {@code line} itself for a type without a name. */
  private static String readFullName(String line) {
    JsonNode schema;
    try {
      schema = RegistryClient.MAPPER.readTree(line);
    } catch (JsonProcessingException _) {
      throw new DecodingException("the schema is no JSON");
    }
    String name = schema.path("name").asText(line);
    return name.contains(".") ? name : schema.path("namespace").asText() + "." + name;
  }
}
