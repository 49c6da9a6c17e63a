package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.SinkEncoding;
import java.util.function.Function;

/** Formats records as the messages of an output topic. */
final class SinkOperator extends Operator {
  private final Function<Object, Message> formatter;

  SinkOperator(ChainContext chain, Stage stage, Stage.Sink sink) {
    super(chain, stage);
    formatter = sink.formatter();
  }

  @Override
  void process(Object record, int keyIndex) {
    chain.sendMessage(
        stage, chain.findKey(keyIndex), SinkEncoding.formatRecord(formatter, record), checksum);
  }
}
