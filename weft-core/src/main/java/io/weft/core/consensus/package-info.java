/** The root's Raft log, and the rule by which a voter restarts. */
package io.weft.core.consensus;
