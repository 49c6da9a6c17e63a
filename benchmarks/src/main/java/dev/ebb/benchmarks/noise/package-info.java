/** Makes quiet CPUs as slow and as variable as shared virtual machines. */
@NullMarked
package dev.ebb.benchmarks.noise;

import org.jspecify.annotations.NullMarked;
