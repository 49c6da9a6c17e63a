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
  CallLoop createLoop() {
    return CallLoop.create(this, (record, _) -> process(record));
  }

  @Override
  boolean canUndoCalls() {
    return false;
  }

  private void process(Object record) {
    Message message = SinkEncoding.formatRecord(formatter, record);
    chain.state.rethrowMiss();
    chain.sendMessage(stage, chain.findKey(getKeyIndex()), message, checksum);
    chain.output.storeFullChunks(); // The messages can be far larger than the inputs.
  }
}
