package io.weft.core.root;

/**
 * What a root's leader knows about the format of its pair. It is not replicated, and begins anew with each leader term.
 *
 * <p>A standby loads its primary's state as it is, and either may order next, so both have one format. A primary raises it once
 * its standby's members know the next. The standby follows when it meets a cut of that format, before it loads that.
 */
public final class PairFormat {
    /** The first with a standby. A new one begins there, and its release names no format to its partner. */
    public static final int FIRST = 6;

    private int known;
    private int allowed;
    private Runnable onAllowed = () -> {};

    PairFormat() {}

    /** The newest that every member of this cluster is seen to know. */
    public int known() {
        return known;
    }

    /** The partner has said that this cluster may have a format. */
    public void allow(int format) {
        if (format != allowed) {
            allowed = format;
            onAllowed.run();
        }
    }

    void begin(int present, Runnable listener) {
        known = present;
        allowed = 0;
        onAllowed = listener;
    }

    void setKnown(int format) {
        known = format;
    }

    boolean allows(int format) {
        return format <= allowed;
    }
}
