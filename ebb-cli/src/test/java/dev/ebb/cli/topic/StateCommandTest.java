package dev.ebb.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StateCommandTest {
  @Test
  void printsNumbersWithAllOfTheirDigits() {
    String json = "{\"amounts\":[13.500000000000000001,2.50,-0.0,1.0E10,7],\"name\":\"a\"}";
    assertThat(StateCommand.indentJson(json)).hasLineCount(4).isEqualToIgnoringWhitespace(json);
  }
}
