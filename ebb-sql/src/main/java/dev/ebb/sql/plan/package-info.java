/** The compiled form of a script. Deployments store it, so every later release must read it. */
@NullMarked
package dev.ebb.sql.plan;

import org.jspecify.annotations.NullMarked;
