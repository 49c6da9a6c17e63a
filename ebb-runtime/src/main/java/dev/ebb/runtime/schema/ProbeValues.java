package dev.ebb.runtime.schema;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;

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

  public String drawText(Random random) {
    return switch (random.nextInt(5)) {
      case 0 -> COMMON_TEXTS.get(random.nextInt(COMMON_TEXTS.size()));
      case 1 -> Long.toString(drawInteger(random));
      default -> texts.get(random.nextInt(texts.size()));
    };
  }

  public long drawInteger(Random random) {
    return random.nextBoolean()
        ? numbers.get(random.nextInt(numbers.size())).longValue() + random.nextInt(-1, 2)
        : random.nextLong() >>> random.nextInt(24, Long.SIZE);
  }

  public double drawDecimal(Random random) {
    return random.nextBoolean()
        ? numbers.get(random.nextInt(numbers.size())).doubleValue()
        : drawInteger(random) + random.nextDouble();
  }
}
