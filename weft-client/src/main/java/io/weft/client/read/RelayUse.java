package io.weft.client.read;

/** When a reader goes through relays, if the cluster has some. */
public enum RelayUse {
    /** Unless it has a filter and is about the only reader of its messages, which would then cross two links for nothing. */
    IF_SHARED,
    ALWAYS,

    /** Nor does it subscribe at a broker, if it has the right to fetch from the replicas. */
    NEVER
}
