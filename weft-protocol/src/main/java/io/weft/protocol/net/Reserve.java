package io.weft.protocol.net;

/** The last tenth of a limit that users share is for those who have less than is left. So one stops at 90%, and a second at 95%. */
public final class Reserve {
    private static final int PARTS = 10;

    /** The part of a limit that is open to all. */
    public static final double OPEN_PART = 1 - 1.0 / PARTS;

    private Reserve() {}

    /** A wish for more by somebody who has so much. Nodes and admins are not {@code limited}, and may take the reserve. */
    public record Claim(boolean limited, long owned, long wanted) {
        public boolean fits(long used, long limit) {
            return used + wanted <= limit && (!limited || allows(owned, wanted, limit - used, limit));
        }
    }

    /** Whether a user who has so much may take one more, while {@code free} of the limit are left. */
    public static boolean allows(long owned, long free, long limit) {
        return free > limit / PARTS || owned < free;
    }

    /** The same for several at once. */
    public static boolean allows(long owned, long wanted, long free, long limit) {
        return allows(owned + wanted - 1, free - wanted + 1, limit);
    }
}
