/** Jackson modules that keep values exact, and their order equal in all processes. */
@NullMarked
package dev.ebb.json.jackson;

import org.jspecify.annotations.NullMarked;
