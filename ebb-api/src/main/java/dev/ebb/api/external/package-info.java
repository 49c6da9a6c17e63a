/** Values that formats fetch from other services, such as the schemas of a registry. */
@NullMarked
package dev.ebb.api.external;

import org.jspecify.annotations.NullMarked;
