package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import java.util.List;

/** The result of looking for an epoch. */
sealed interface EpochLookup {
    /** The epoch that was looked for, and any later ones at hand. The list is valid only within the current task. */
    record Found(List<Epoch> epochs) implements EpochLookup {}

    /** Why there is none. */
    enum Missing implements EpochLookup {
        /** It has not reached this node, or is being fetched. Look again after the next sign of progress. */
        NOT_YET,
        TRIMMED
    }
}
