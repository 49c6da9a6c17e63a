/** The servers that the tests of several modules start. */
@NullMarked
package dev.ebb.testsupport;

import org.jspecify.annotations.NullMarked;
