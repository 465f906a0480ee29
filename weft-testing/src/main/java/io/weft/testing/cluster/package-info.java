/** Whole clusters under load and random faults, in the simulator. */
package io.weft.testing.cluster;
