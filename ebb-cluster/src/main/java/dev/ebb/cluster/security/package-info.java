/** The credentials of nodes and users, and what every port needs in order to check them. */
@NullMarked
package dev.ebb.cluster.security;

import org.jspecify.annotations.NullMarked;
