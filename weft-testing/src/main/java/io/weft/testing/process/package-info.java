/** Faults and loads on real processes. */
package io.weft.testing.process;
