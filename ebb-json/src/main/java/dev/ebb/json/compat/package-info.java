/** The JSON in which earlier releases stored state, keys and handoffs. Its bytes are frozen. */
@NullMarked
package dev.ebb.json.compat;

import org.jspecify.annotations.NullMarked;
