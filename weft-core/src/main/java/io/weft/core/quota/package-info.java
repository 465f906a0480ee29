/** Users' quotas: the root's table of them, and how it divides their rates among the nodes. */
package io.weft.core.quota;
