package io.weft.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.UUID;

/**
 * What positions and identities belong to. A new cluster begins a history, and so does every recovery. A connection
 * names the history that it expects, in which some parts may be left open.
 *
 * @param log drawn afresh whenever positions may be given out again. It is negative in a cluster that release 0.1
 *     created, where it follows from the cluster's id
 * @param branch 0, or drawn by the last recovery that gave up parts of this log
 */
public record History(long log, int branch) {
    private static final int ANY_BRANCH = -1;

    /** That of a node that has not joined. A connection that expects it is bound to nothing. */
    public static final History NONE = new History(0, 0);

    /** Expected by a client that will keep to whichever it meets first. */
    public static final History FIRST_MET = new History(0, ANY_BRANCH);

    /** The history that a cluster of release 0.1 has, before and after its upgrade. */
    public static History inherited(String clusterId) {
        return new History(UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getLeastSignificantBits() | 1, 0);
    }

    /** Reads what {@link #toString} wrote. */
    public static History parse(String text) {
        if (!text.matches("(?!0{16})[0-9a-f]{16}-[0-9]{1,9}")) {
            throw new IllegalArgumentException("'" + text + "' is not the id of a history: see `weft status`");
        }
        return new History(HexFormat.fromHexDigitsToLong(text, 0, 16), Integer.parseInt(text.substring(17)));
    }

    public boolean isKnown() {
        return log != 0;
    }

    /** What nodes expect of each other. They stay together through a recovery that gives out no position again. */
    public History anyBranch() {
        return isKnown() ? new History(log, ANY_BRANCH) : NONE;
    }

    /** Whether the two cannot be the same history. */
    public boolean excludes(History other) {
        if (!isKnown() || !other.isKnown()) {
            return false;
        }
        return log != other.log || (branch != other.branch && branch != ANY_BRANCH && other.branch != ANY_BRANCH);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(log) + "-" + Math.max(0, branch);
    }
}
