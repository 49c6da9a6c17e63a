package dev.ebb.worker.operator;

import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.Stage;

/** Runs a {@link FlatMapFunction}. */
final class StatelessOperator extends Operator {
  private final FlatMapFunction<Object, Object> function;

  StatelessOperator(ChainContext chain, Stage stage, FlatMapFunction<Object, Object> function) {
    super(chain, stage);
    this.function = function;
  }

  @Override
  void process(Object record, int keyIndex) {
    function.process(record, this);
  }
}
