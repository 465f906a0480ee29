/** A cluster of processes on this machine. */
package io.weft.cli.local;
