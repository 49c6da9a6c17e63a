/**
 * The interface of a task's state store. docs/internals/state.md describes the engine behind it.
 */
@NullMarked
package dev.ebb.state;

import org.jspecify.annotations.NullMarked;
