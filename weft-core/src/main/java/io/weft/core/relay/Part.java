package io.weft.core.relay;

import io.weft.protocol.feed.Filter;
import java.util.List;

/** What the pulls of one loop with equal filters want. It is compared by identity, since a filter may name a thousand topics. */
final class Part {
    final Filter filter;

    /** On the pulls' loop. */
    int pulls;

    /** On the head's loop: the stripes that cover it, as of a version of the head's list. */
    List<Stripe> stripes = List.of();

    long stripesVersion = -1;

    /** On the head's loop: the last tally that has counted it. */
    Object countedIn = this;

    Part(Filter filter) {
        this.filter = filter;
    }
}
