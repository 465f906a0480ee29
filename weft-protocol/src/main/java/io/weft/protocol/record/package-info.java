/** The checksummed records of which a segment is made. */
package io.weft.protocol.record;
