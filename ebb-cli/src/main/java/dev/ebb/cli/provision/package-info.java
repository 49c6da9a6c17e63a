/** The ways in which the leader starts and stops workers. */
@NullMarked
package dev.ebb.cli.provision;

import org.jspecify.annotations.NullMarked;
