package io.weft.cli.check;

/** What a publisher was told about a batch. History files store these by ordinal. */
public enum Outcome {
    ACKNOWLEDGED,
    LOST,
    /** The client said "unknown", or had said nothing when the history ended. The batch may be in the log. */
    UNKNOWN
}
