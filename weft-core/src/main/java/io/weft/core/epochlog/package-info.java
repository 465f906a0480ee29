/** The epoch log, and the index servers that pass it on to readers. */
package io.weft.core.epochlog;
