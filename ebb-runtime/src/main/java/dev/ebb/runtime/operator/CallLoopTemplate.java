package dev.ebb.runtime.operator;

import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.KeyedProcessFunction;

/** The loop that is copied for each class of function. */
final class CallLoopTemplate implements CallLoop {
  private final Operator operator;
  private final Object function;
  private final boolean isKeyed;

  CallLoopTemplate(Operator operator, Object function, boolean isKeyed) {
    this.operator = operator;
    this.function = function;
    this.isKeyed = isKeyed;
  }

  @Override
  @SuppressWarnings("unchecked") // CallLoop's factories have checked the types.
  public void runCalls(RecordBatch batch) {
    Operator context = operator;
    Object callee = function;
    do {
      int index = context.beginInputCall(batch);
      if (context.tryHoldRecord(batch, index)) {
        continue;
      }
      if (isKeyed) {
        var keyed = (KeyedOperator) context;
        keyed.selectKey(batch.getKeyIndex(index));
        ((KeyedProcessFunction<Object, Object, Object>) callee)
            .process(batch.getRecord(index), keyed);
        keyed.commitCall();
      } else {
        ((FlatMapFunction<Object, Object>) callee).process(batch.getRecord(index), context);
      }
    } while (context.tryAdvance());
  }

  @Override
  @SuppressWarnings("unchecked")
  public void runHints(RecordBatch batch) {
    var keyed = (KeyedOperator) operator;
    var callee = (KeyedProcessFunction<Object, Object, Object>) function;
    for (int index = 0; index < batch.size(); index++) {
      callee.prefetchState(batch.getRecord(index), keyed.beginHint(batch, index));
      keyed.finishHint();
    }
  }
}
