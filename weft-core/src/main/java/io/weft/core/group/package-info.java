/** Consumer groups, which live in the shards. */
package io.weft.core.group;
