/** The migration of the data of release 0.5.0 and earlier ones, by the frozen engine. */
@NullMarked
package dev.ebb.cli.migration;

import org.jspecify.annotations.NullMarked;
