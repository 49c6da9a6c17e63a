package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DocumentOutline;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The field values at which two key selectors most likely differ: the constants of their code and
 * parameters, the neighbors of those, and the values that a normalization changes.
 */
public final class ProbeValues {
  private static final List<String> COMMON_TEXTS =
      List.of(
          "",
          "007",
          "-42",
          "1234567890",
          "MixedCase",
          " padded ",
          "two words",
          "Zoë",
          "Ann.Lee+tag@Example.org",
          "eu/west-1:a_b,c?d#e",
          "0123456789abcdef".repeat(20));
  private static final int MAX_TEXT_LENGTH = 100;

  private final List<String> texts = new ArrayList<>(COMMON_TEXTS);
  private final List<Number> numbers = new ArrayList<>(List.of(0));

  public ProbeValues(Set<Object> constants) {
    for (Object constant : constants) {
      if (constant instanceof Number number) {
        numbers.add(number);
      } else if (constant instanceof String text && text.length() <= MAX_TEXT_LENGTH) {
        texts.add(text);
        if (text.matches("-?\\d{1,18}")) {
          numbers.add(Long.parseLong(text));
        }
      }
    }
  }

  void writeScalar(Schema.Scalar scalar, Random random, Encoder output) {
    switch (scalar) {
      case BOOLEAN -> output.writeByte(random.nextInt(2));
      case BYTE -> output.writeByte((byte) drawInteger(random));
      case CHAR -> output.writeVarLong((char) drawInteger(random));
      case SHORT -> output.writeSignedVarLong((short) drawInteger(random));
      case INT -> output.writeSignedVarLong(drawInteger(random) % Integer.MAX_VALUE);
      case LONG -> output.writeSignedVarLong(drawInteger(random));
      case FIXED_LONG -> output.writeLong(drawInteger(random));
      case FLOAT -> output.writeInt(Float.floatToIntBits((float) drawDecimal(random)));
      case DOUBLE -> output.writeLong(Double.doubleToLongBits(drawDecimal(random)));
      case STRING, BYTES -> output.writeBytes(Bytes.encodeUtf8(drawText(random)));
    }
  }

  String createJson(DocumentOutline outline, Random random) {
    DocumentOutline.Part root = outline.getParts().getFirst();
    return createJson(outline.getParts(), root.type(), random);
  }

  /** {@code parts} are the value's own, and those after it. */
  private String createJson(List<DocumentOutline.Part> parts, String type, Random random) {
    if (type.startsWith("list of ") || type.startsWith("map of ")) {
      boolean isList = type.startsWith("list");
      return Stream.generate(
              () ->
                  (isList ? "" : quoteText(drawText(random)) + ":")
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
      case "String", DocumentOutline.ANY -> quoteText(drawText(random));
      case "boolean" -> Boolean.toString(random.nextBoolean());
      case "char" -> quoteText(Character.toString(random.nextInt(' ', '~')));
      case "byte", "short" -> Byte.toString((byte) drawInteger(random));
      case "int" -> Integer.toString((int) drawInteger(random));
      case "long", "BigInteger" -> Long.toString(drawInteger(random));
      case "float", "double", "BigDecimal" -> Double.toString(drawDecimal(random));
      case "UUID" -> quoteText(new UUID(random.nextLong(), random.nextLong()).toString());
      case "LocalDate" -> quoteText(drawTime(random).toLocalDate().toString());
      case "Instant" -> quoteText(drawTime(random).toInstant().toString());
      case "OffsetDateTime", "ZonedDateTime" -> quoteText(drawTime(random).toString());
      default -> "null";
    };
  }

  private String drawText(Random random) {
    return switch (random.nextInt(5)) {
      case 0 -> COMMON_TEXTS.get(random.nextInt(COMMON_TEXTS.size()));
      case 1 -> Long.toString(drawInteger(random));
      default -> texts.get(random.nextInt(texts.size()));
    };
  }

  long drawInteger(Random random) {
    return random.nextBoolean()
        ? numbers.get(random.nextInt(numbers.size())).longValue() + random.nextInt(-1, 2)
        : random.nextLong() >>> random.nextInt(24, Long.SIZE);
  }

  private double drawDecimal(Random random) {
    return random.nextBoolean()
        ? numbers.get(random.nextInt(numbers.size())).doubleValue()
        : drawInteger(random) + random.nextDouble();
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
