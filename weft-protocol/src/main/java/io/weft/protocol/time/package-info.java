/** The times that many parts share. */
package io.weft.protocol.time;
