/** The root's state machine, and its leader's work: positions, members and shards. */
package io.weft.core.root;
