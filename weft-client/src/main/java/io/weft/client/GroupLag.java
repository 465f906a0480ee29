package io.weft.client;

import java.util.Optional;

/** A group and its lag at one moment. It has no lag if it has committed nothing, or if this client may not see that. */
public record GroupLag(GroupInfo group, Optional<Lag> lag) {}
