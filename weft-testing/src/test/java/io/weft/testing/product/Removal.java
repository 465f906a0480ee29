package io.weft.testing.product;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;

/** Something that has taken messages from the readers of some paths. */
record Removal(long atNs, String cause, Effect effect, Set<Path> paths, Predicate<Sent> takes) {
    /** The ways to read, which differ in what they keep. */
    enum Path {
        WHOLE_LOG,
        NAMED_TOPICS,
        KAFKA,
        /** Nobody reads here. It marks a floor as it was set, which may reach the readers of named topics later. */
        FLOORS;

        static final Set<Path> BY_TOPIC = EnumSet.of(NAMED_TOPICS, KAFKA);
    }

    enum Effect {
        /** No reader that begins later gets them. */
        CERTAIN,
        POSSIBLE,
        /** It is certain, and readers pass over them untold. */
        GIVEN_UP,
        /** The same, but only possible. */
        THINNED;

        boolean isCertain() {
            return this == CERTAIN || this == GIVEN_UP;
        }

        boolean isUntold() {
            return this == GIVEN_UP || this == THINNED;
        }
    }

    Removal inDoubt() {
        return new Removal(atNs, cause, Effect.POSSIBLE, paths, takes);
    }

    @Override
    public String toString() {
        return "%s at %d ms (%s)".formatted(cause, atNs / 1_000_000, effect);
    }
}
