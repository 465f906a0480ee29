/** Drivers with which the benchmark measures other replicated logs. */
package io.weft.peers;
