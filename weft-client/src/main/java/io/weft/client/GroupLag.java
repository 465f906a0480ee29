package io.weft.client;

import java.util.Optional;

/**
 * A group and its lag at one moment.
 *
 * @param lag empty if it has committed nothing, or if this client may not see that
 * @param behind empty then too, and during an upgrade, or if that was not found in time
 */
public record GroupLag(GroupInfo group, Optional<Lag> lag, Optional<Behind> behind) {
    /** Why it is behind, if that is by {@link Trouble#NOTABLE} or more. */
    public Optional<Trouble> trouble() {
        return behind.flatMap(known -> Trouble.of(group, known));
    }
}
