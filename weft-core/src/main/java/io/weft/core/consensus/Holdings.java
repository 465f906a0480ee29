package io.weft.core.consensus;

import org.jspecify.annotations.Nullable;

/** What a node has of the root's log. With {@code lost}, that is missing or may lack what it has acknowledged. */
record Holdings(
        @Nullable Image image, boolean lost, @Nullable Roster roster) {}
