/** The run from which {@code ebb create-aot-cache} learns what a node loads. */
@NullMarked
package dev.ebb.cli.training;

import org.jspecify.annotations.NullMarked;
