package io.weft.core.consensus;

import org.jspecify.annotations.Nullable;

/**
 * What a node has of the root's log. With {@code lost}, that is missing or may lack what it has acknowledged. With {@code isUnknown},
 * its disk may yet give the rest.
 */
record Holdings(
        @Nullable Image image,
        boolean lost,
        boolean isUnknown,
        @Nullable Roster roster) {}
