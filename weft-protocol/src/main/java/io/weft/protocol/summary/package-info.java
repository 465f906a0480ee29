/** Summaries of what the log holds. */
package io.weft.protocol.summary;
