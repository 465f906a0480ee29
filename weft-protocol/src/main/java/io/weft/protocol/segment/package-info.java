/** Finds and fetches the bytes of segments. */
package io.weft.protocol.segment;
