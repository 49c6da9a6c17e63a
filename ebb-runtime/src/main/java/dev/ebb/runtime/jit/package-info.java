/** Code that exists only so that the JIT compiler can specialize the data path to a pipeline. */
@NullMarked
package dev.ebb.runtime.jit;

import org.jspecify.annotations.NullMarked;
