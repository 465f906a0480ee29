package io.weft.core.root;

/** How a root has come to go on from a state that may lack committed entries. */
public enum WayBack {
    /** The first entry of a log that has been restored from a backup. The nodes that the state knows of are the original's. */
    RESTORE,

    /** The root has been started from an old log, and is about to begin a history. */
    OLD_LOG,

    /** A standby's log has just got its hole, where the old primary may have given positions and offsets. */
    PROMOTION
}
