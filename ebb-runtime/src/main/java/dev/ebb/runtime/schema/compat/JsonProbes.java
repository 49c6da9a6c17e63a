package dev.ebb.runtime.schema.compat;

import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.runtime.schema.ProbeValues;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates stored JSON whose fields are drawn from {@code values}. */
public record JsonProbes(ProbeValues values) {
  public String createJson(DocumentOutline outline, Random random) {
    DocumentOutline.Part root = outline.getParts().getFirst();
    return createJson(outline.getParts(), root.type(), random);
  }

  /** {@code parts} are the value's own, and those after it. */
  private String createJson(List<DocumentOutline.Part> parts, String type, Random random) {
    if (type.startsWith("list of ") || type.startsWith("map of ")) {
      boolean isList = type.startsWith("list");
      return Stream.generate(
              () ->
                  (isList ? "" : quoteText(values.drawText(random)) + ":")
                      + createJson(parts, type.split(" of ", 2)[1], random))
          .limit(random.nextInt(3))
          .collect(Collectors.joining(",", isList ? "[" : "{", isList ? "]" : "}"));
    }
    int depth = parts.getFirst().path().size();
    List<List<DocumentOutline.Part>> children =
        IntStream.range(1, parts.size())
            .takeWhile(index -> parts.get(index).path().size() > depth)
            .filter(index -> parts.get(index).path().size() == depth + 1)
            .mapToObj(index -> parts.subList(index, parts.size()))
            .toList();
    return switch (type) {
      case "object" ->
          children.stream()
              .map(
                  child ->
                      quoteName(child.getFirst())
                          + ":"
                          + createJson(child, child.getFirst().type(), random))
              .collect(Collectors.joining(",", "{", "}"));
      case "enum" ->
          children.isEmpty()
              ? "null"
              : quoteName(children.get(random.nextInt(children.size())).getFirst());
      case "String", DocumentOutline.ANY -> quoteText(values.drawText(random));
      case "boolean" -> Boolean.toString(random.nextBoolean());
      case "char" -> quoteText(Character.toString(random.nextInt(' ', '~')));
      case "byte", "short" -> Byte.toString((byte) values.drawInteger(random));
      case "int" -> Integer.toString((int) values.drawInteger(random));
      case "long", "BigInteger" -> Long.toString(values.drawInteger(random));
      case "float", "double", "BigDecimal" -> Double.toString(values.drawDecimal(random));
      case "UUID" -> quoteText(new UUID(random.nextLong(), random.nextLong()).toString());
      case "LocalDate" -> quoteText(drawTime(random).toLocalDate().toString());
      case "Instant" -> quoteText(drawTime(random).toInstant().toString());
      case "OffsetDateTime", "ZonedDateTime" -> quoteText(drawTime(random).toString());
      default -> "null";
    };
  }

  private static OffsetDateTime drawTime(Random random) {
    return Instant.ofEpochSecond(random.nextInt(Integer.MAX_VALUE))
        .atOffset(ZoneOffset.ofHours(random.nextInt(-12, 13)));
  }

  private static String quoteName(DocumentOutline.Part part) {
    return quoteText(part.path().getLast());
  }

  private static String quoteText(String text) {
    return text.chars()
        .mapToObj(unit -> "\\u" + HexFormat.of().toHexDigits((char) unit))
        .collect(Collectors.joining("", "\"", "\""));
  }
}
