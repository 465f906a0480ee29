package io.weft.protocol.quota;

/** Which way a user's bytes go. Each has a quota of its own. The ordinal is on the wire. */
public enum Direction {
    PUBLISH,
    READ
}
