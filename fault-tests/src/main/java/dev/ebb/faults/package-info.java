/** The commands of the fault tests. */
@NullMarked
package dev.ebb.faults;

import org.jspecify.annotations.NullMarked;
