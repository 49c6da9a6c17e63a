/** The admin HTTP API, and the commands that call it. */
@NullMarked
package dev.ebb.cli.admin;

import org.jspecify.annotations.NullMarked;
