/** Loops, connections and requests, apart from any transport. */
package io.weft.protocol.net;
