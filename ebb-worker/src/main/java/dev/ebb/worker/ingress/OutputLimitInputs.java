package dev.ebb.worker.ingress;

import dev.ebb.runtime.output.BoundedOutput;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.ControlInputSource;
import dev.ebb.worker.input.InputSpill;
import dev.ebb.worker.memory.BufferLimits;
import java.util.List;
import java.util.stream.Stream;

/** Tells each block how much it may send. */
record OutputLimitInputs(BufferLimits limits, InputSpill spill) implements ControlInputSource {
  @Override
  public List<Input> takeInputs(long timeMs) {
    return spill.isActive()
        ? Stream.concat(listShareInputs().stream(), Stream.of(new Input.OutputRelease())).toList()
        : listShareInputs();
  }

  List<Input> listShareInputs() {
    int outputBytes = limits.getBlockOutputBytes();
    return outputBytes < BoundedOutput.MAX_BLOCK_BYTES
        ? List.of(new Input.OutputShare(outputBytes))
        : List.of();
  }
}
