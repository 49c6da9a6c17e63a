/** Step 4: releases the moves that their targets have room for. */
@NullMarked
package dev.ebb.planner.schedule;

import org.jspecify.annotations.NullMarked;
