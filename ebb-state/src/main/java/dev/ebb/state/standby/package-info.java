/** The stream of changes from a task's owner to its standby: its format, and its staging. */
@NullMarked
package dev.ebb.state.standby;

import org.jspecify.annotations.NullMarked;
