package dev.ebb.runtime.jit;

import java.util.function.IntSupplier;

final class LengthTemplate implements IntSupplier {
  private final CharSequence text;

  LengthTemplate(CharSequence text) {
    this.text = text;
  }

  @Override
  public int getAsInt() {
    return text.length();
  }
}
