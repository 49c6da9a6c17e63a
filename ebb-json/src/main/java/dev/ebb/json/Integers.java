package dev.ebb.json;

import dev.ebb.json.jackson.ExtraForm;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.exc.InvalidFormatException;

/** Reads an integer from any number that it can represent, and from no other. */
final class Integers {
  private Integers() {}

  /** Returns the modules that read {@code 17.0} and {@code 0.17e2} as 17. */
  static List<JacksonModule> createModules() {
    return List.of(
        createModule(Integer.class, BigDecimal::intValueExact),
        createModule(Long.class, BigDecimal::longValueExact),
        createModule(Short.class, BigDecimal::shortValueExact),
        createModule(Byte.class, BigDecimal::byteValueExact));
  }

  /** Returns a module that rejects a byte from 128 to 255, which Jackson reads as negative. */
  static JacksonModule createByteRangeModule() {
    var keyReader =
        new KeyDeserializer() {
          @Override
          public Object deserializeKey(String name, DeserializationContext context) {
            return Byte.valueOf(name);
          }
        };
    return ExtraForm.createModule(
            "byte range",
            Byte.class,
            parser -> {
              int number = parser.getValueAsInt(0);
              if (number > Byte.MAX_VALUE) {
                throw InvalidFormatException.from(
                    parser,
                    number + " is out of the range of a byte, -128 to 127",
                    number,
                    Byte.class);
              }
              return null;
            })
        .addKeyDeserializer(Byte.class, keyReader);
  }

  private static <N extends Number> JacksonModule createModule(
      Class<N> type, Function<BigDecimal, N> exactConverter) {
    return ExtraForm.createModule(
        type.getName(),
        type,
        parser -> {
          try {
            return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                ? exactConverter.apply(parser.getDecimalValue())
                : null;
          } catch (ArithmeticException _) {
            return null;
          }
        });
  }
}
