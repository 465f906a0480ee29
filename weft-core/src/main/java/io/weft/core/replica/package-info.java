/** A broker's copies of segments: it appends, syncs and serves them. */
package io.weft.core.replica;
