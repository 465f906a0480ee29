/** A node's membership, its view of the cluster, and its ways to the root and the shards. */
package io.weft.core.cluster;
