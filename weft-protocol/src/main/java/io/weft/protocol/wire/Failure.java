package io.weft.protocol.wire;

/** Why a request or a connection failed. The message is for people, and names the cause and the next step. */
public record Failure(Code code, String message) {
    /** The ordinal is on the wire, so new codes go last. */
    public enum Code {
        /** No answer came, so the request may or may not have taken effect. */
        UNREACHABLE,
        /** This node cannot answer now, or is not the one to ask. Try again, perhaps elsewhere. */
        UNAVAILABLE,
        /** The sender's generation or incarnation has been replaced. */
        FENCED,
        INVALID,
        DENIED,
        NOT_FOUND,
        /** The position lies below the trim point. */
        TRIMMED,
        /** A quota or the disk is used up. */
        FULL,
        /** The cluster has been replaced or recovered under this client. A client finds this, and no node sends it. */
        OTHER_HISTORY
    }

    /** Whether the same request can succeed later. */
    public boolean isPassing() {
        return code == Code.UNREACHABLE || code == Code.UNAVAILABLE;
    }
}
