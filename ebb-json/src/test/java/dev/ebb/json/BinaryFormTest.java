package dev.ebb.json;

import static dev.ebb.json.JsonTexts.readMessage;
import static dev.ebb.json.JsonTexts.writeMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ebb.api.Format;
import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

class BinaryFormTest {
  record Audit(Bytes payload) {}

  /** Its array also holds the bytes of other records. */
  private static final Bytes SLICE = new Bytes(Bytes.encodeUtf8("<abc>").array(), 1, 3);

  private static final Format<Audit> AUDIT = Json.createFormat(Audit.class);
  private static final String BEAN =
      "{\"payload\":{\"array\":\"PGFiYz4=\",\"offset\":1,\"length\":3}}";

  @Test
  void writesOnlyTheSliceInBase64() {
    assertThat(writeMessage(AUDIT, new Audit(SLICE))).isEqualTo("{\"payload\":\"YWJj\"}");
    assertThat(writeMessage(Json.createFormat(Audit.class, new JsonMapper()), new Audit(SLICE)))
        .isEqualTo("{\"payload\":\"YWJj\"}");
    assertThat(writeMessage(Json.createFormat(Object.class), Map.of(SLICE, List.of(SLICE))))
        .isEqualTo("{\"YWJj\":[\"YWJj\"]}");
  }

  @Test
  void readsWhatItWritesAtAnyPosition() {
    record Parts(
        Message message,
        Map<Bytes, Set<Bytes>> groups,
        Optional<Bytes> optional,
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Bytes typed,
        BitSet bits) {}
    Format<Parts> format = Json.createFormat(Parts.class);
    Bytes other = Bytes.encodeUtf8("xyz");
    var parts =
        new Parts(
            new Message(Bytes.EMPTY, SLICE, List.of(new Message.Header("h", SLICE)), 1),
            Map.of(SLICE, Set.of(SLICE, other), other, Set.of()),
            Optional.of(SLICE),
            SLICE,
            BitSet.valueOf(new long[] {5, 1}));

    String json = writeMessage(format, parts);

    assertThat(json).doesNotContain("array").contains("\"groups\":{\"YWJj\":[");
    assertThat(readMessage(format, json)).isEqualTo(parts);
  }

  @Test
  void readsTheFormOfTheFourthRelease() {
    assertThat(readMessage(AUDIT, BEAN)).isEqualTo(new Audit(SLICE));
  }

  @Test
  void rejectsTextThatIsNotBase64() {
    assertThatThrownBy(() -> readMessage(AUDIT, "{\"payload\":\"?!\"}"))
        .isInstanceOf(DecodingException.class);
    assertThatThrownBy(() -> readMessage(Json.createFormat(BitSet.class), "{\"empty\":false}"))
        .isInstanceOf(DecodingException.class);
  }

  @Test
  void keepsThePipelinesOwnSerializer() {
    JsonMapper mapper =
        JsonMapper.builder()
            .addModule(new SimpleModule().addSerializer(Bytes.class, ToStringSerializer.instance))
            .build();

    assertThat(writeMessage(Json.createFormat(Audit.class, mapper), new Audit(SLICE)))
        .isEqualTo("{\"payload\":\"Bytes[length=3]\"}");
  }
}
