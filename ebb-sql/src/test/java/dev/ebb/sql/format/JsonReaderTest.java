package dev.ebb.sql.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JsonReaderTest {
  private static final List<Column> SCALARS =
      List.of(
          new Column("b", SqlType.BOOLEAN),
          new Column("i", SqlType.INT),
          new Column("l", SqlType.BIGINT),
          new Column("d", SqlType.ofDecimal(5, 2)),
          new Column("f", SqlType.DOUBLE),
          new Column("s", SqlType.STRING),
          new Column("t", SqlType.ofTimestamp(SqlType.Kind.TIMESTAMP_LTZ, 3)));
  private static final String ROW =
      "{'b':true,'i':-12,'l':1234567890123,'d':1.005,'f':2.5e-3,'s':'é\\n"
          + "','x':[{}],'t':'2024-05-01 10:00:00.5Z'}";
  private static final List<String> INSERTED_TEXTS =
      List.of(
          "",
          "",
          "0",
          "9999999999",
          "-",
          ".",
          "e9",
          " ",
          "null",
          "'",
          ",",
          "{",
          "}",
          "]",
          "\\ud83d",
          "'i':1,");

  @Test
  void givesJacksonsRowOrNoneWithoutJackson() {
    JsonReader reader =
        JsonReader.ofRow(
            List.of(
                new Column("row", SqlType.ofRow(SCALARS)),
                new Column("rows", SqlType.ofArray(SqlType.ofRow(SCALARS)))),
            _ -> true);
    var random = new SplittableRandom(1);
    int directCount = 0;
    for (int count = 0; count < 50_000; count++) {
      var text = new StringBuilder("{'row':%s,'rows':[null, %s]}".formatted(ROW, ROW));
      for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
        int start = random.nextInt(text.length());
        text.replace(
            start,
            start + random.nextInt(5),
            INSERTED_TEXTS.get(random.nextInt(INSERTED_TEXTS.size())));
      }
      Bytes json = Bytes.encodeUtf8(text.toString().replace('\'', '"'));

      Object row = reader.direct().tryRead(json);

      if (row != null) {
        directCount++;
        assertThat((Object[]) row).as("%s", text).isEqualTo(reader.readWithJackson(json));
      }
    }
    // A third of the documents have no edit.
    assertThat(directCount).isGreaterThan(18_000);
  }
}
