/** Encodes records for the wire and the disk. */
package io.weft.protocol.wire;
