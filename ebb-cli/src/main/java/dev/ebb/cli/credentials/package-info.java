/** Writes the credentials of a cluster, and reads those of a user. */
@NullMarked
package dev.ebb.cli.credentials;

import org.jspecify.annotations.NullMarked;
