/** Wires a node's roles together. Start at {@link io.weft.core.Node}. */
package io.weft.core;
