/** The JSON format for pipelines. */
@NullMarked
package dev.ebb.json;

import org.jspecify.annotations.NullMarked;
