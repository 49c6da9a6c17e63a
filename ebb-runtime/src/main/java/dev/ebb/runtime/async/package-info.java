/** Makes the outside calls of a task. Unlike its blocks, they are not deterministic. */
@NullMarked
package dev.ebb.runtime.async;

import org.jspecify.annotations.NullMarked;
