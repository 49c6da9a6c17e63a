package dev.ebb.gateway.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Message;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":7}\n{\"a\":{\"id\":1},\"id\":\"ü\"}",
        "\uFEFF{\"id\":7}\r\n\r\n \t\n\uFEFF {\"a\":{\"id\":1},\"id\":\"ü\"} \r\n\n"
      })
  void ignoresLineEndsMarksAndBlankLines(String text) {
    assertThat(parse(text.getBytes(StandardCharsets.UTF_8)))
        .map(message -> message.key().decodeUtf8() + " " + message.value().decodeUtf8())
        .containsExactly("7 {\"id\":7}", "ü {\"a\":{\"id\":1},\"id\":\"ü\"}");
  }

  @Test
  void readsOneValueOfSeveralLines() {
    var messages = new ArrayList<Message>();
    var parser = new JsonLines("id", 0);
    parser.parseValue(
        "\uFEFF\n{\r\n \"id\": 7\r\n}\r\n".getBytes(StandardCharsets.UTF_8), messages::add);

    assertThat(messages)
        .map(message -> message.key().decodeUtf8() + " " + message.value().decodeUtf8())
        .containsExactly("7 {\r\n \"id\": 7\r\n}");
    assertThatThrownBy(
            () ->
                parser.parseValue(
                    "{\"id\":1}\n{\"id\":2}".getBytes(StandardCharsets.UTF_8), messages::add))
        .hasMessageContaining("more than one JSON value");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":1               | invalid JSON
          {"id":1,"a":[1,]}     | invalid JSON
          [                     | invalid JSON: an array continues past the line's end
          [{"id":1},            | invalid JSON: an array continues past the line's end
          {                     | invalid JSON: the value is incomplete
          {"id":1,"a":NaN}      | invalid JSON: NaN is not a JSON number
          {"id":+1}             | invalid JSON
          {"id":1} // comment   | invalid JSON
          {"id":1}{"id":2}      | the line has more than one JSON value
          {"other":1}           | the key field 'id' is missing
          [1]                   | the key field 'id' is missing
          {"id":null}           | the key field 'id' is neither
          """)
  void namesTheLineAndTheCause(String line, String cause) {
    assertThatThrownBy(() -> parse(("{\"id\":1}\r\n\n" + line).getBytes(StandardCharsets.UTF_8)))
        .hasMessageStartingWith("line 3: " + cause)
        .hasMessageNotContainingAny("Feature", "Source");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "ISO-8859-1"})
  void rejectsOtherEncodings(String charset) throws IOException {
    byte[] text = "{\"id\":1,\"name\":\"Müller\"}".getBytes(charset);

    assertThatThrownBy(() -> parse(text))
        .hasMessageStartingWith("line 1: invalid JSON: the encoding is not UTF-8");
  }

  private static List<Message> parse(byte[] text) {
    var messages = new ArrayList<Message>();
    new JsonLines("id", 0).parseLines(text, 1, messages::add);
    return messages;
  }
}
