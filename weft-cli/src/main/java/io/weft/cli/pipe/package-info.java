/** Publishes lines from standard input, and reads the log to standard output. */
package io.weft.cli.pipe;
