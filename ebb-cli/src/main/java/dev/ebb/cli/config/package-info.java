/** The configuration file, whose keys are the options of the commands. */
@NullMarked
package dev.ebb.cli.config;

import org.jspecify.annotations.NullMarked;
