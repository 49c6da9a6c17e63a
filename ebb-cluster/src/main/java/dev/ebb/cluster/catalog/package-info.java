/** What the coordinators store for clients: consumer groups and the settings of topics. */
@NullMarked
package dev.ebb.cluster.catalog;

import org.jspecify.annotations.NullMarked;
