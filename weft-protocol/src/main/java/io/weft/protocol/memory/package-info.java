/** The one budget for a node's memory. */
package io.weft.protocol.memory;
