/** Four queries of the Nexmark auction benchmark, with a generator and a checker. */
@NullMarked
package dev.ebb.peers.nexmark;

import org.jspecify.annotations.NullMarked;
