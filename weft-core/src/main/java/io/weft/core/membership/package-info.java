/** A node's agent: it joins, follows the view, watches its peers and reports how the cluster is. */
package io.weft.core.membership;
