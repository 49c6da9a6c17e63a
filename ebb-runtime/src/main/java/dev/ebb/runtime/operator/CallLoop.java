package dev.ebb.runtime.operator;

import dev.ebb.api.FlatMapFunction;
import dev.ebb.api.KeyedProcessFunction;
import dev.ebb.runtime.jit.ClassCopies;
import java.lang.invoke.MethodHandles;

/** Calls an operator's function on consecutive inputs. */
interface CallLoop {
  ClassCopies<CallLoop> COPIES =
      new ClassCopies<>(MethodHandles.lookup(), CallLoop.class, CallLoopTemplate.class);

  static CallLoop create(Operator operator, FlatMapFunction<Object, Object> function) {
    return COPIES.createInstance(function, operator, function, /* isKeyed */ false);
  }

  static CallLoop createKeyed(
      KeyedOperator operator, KeyedProcessFunction<Object, Object, Object> function) {
    return COPIES.createInstance(function, operator, function, /* isKeyed */ true);
  }

  /**
   * Calls it on the operator's next input, and on more while {@link Operator#tryAdvance} allows.
   * The caller finishes the last call, or aborts it if this throws.
   */
  void runCalls(RecordBatch batch);

  /** Calls a keyed function's {@link KeyedProcessFunction#prefetchState} on all inputs. */
  void runHints(RecordBatch batch);
}
