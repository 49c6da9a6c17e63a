/** Unit tests for pipelines. Start at {@link dev.ebb.testkit.TestDriver}. */
@NullMarked
package dev.ebb.testkit;

import org.jspecify.annotations.NullMarked;
