/** Pipelines with other shapes than the fleet's. They read its positions. */
@NullMarked
package dev.ebb.benchmarks.pipelines;

import org.jspecify.annotations.NullMarked;
