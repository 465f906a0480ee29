/** What a role uses of the cluster: the current view, and its ways to the root and the shards. */
package io.weft.core.context;
