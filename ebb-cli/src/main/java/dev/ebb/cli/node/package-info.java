/** One node's process: its loops, and the components on them. */
@NullMarked
package dev.ebb.cli.node;

import org.jspecify.annotations.NullMarked;
