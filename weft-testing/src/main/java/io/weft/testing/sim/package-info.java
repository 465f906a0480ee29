/** Simulated clocks, links, disks and machines. */
package io.weft.testing.sim;
