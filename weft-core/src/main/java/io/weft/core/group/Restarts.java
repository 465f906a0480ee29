package io.weft.core.group;

import io.weft.protocol.time.Times;

/** Counts the members that leave a group standing where the last one left it, as those do that a message kills. It is soft state. */
final class Restarts {
    private long position;
    private long leftNs;
    private int count;

    void onLeft(long at, long nowNs) {
        count = countAt(at, nowNs) + 1;
        position = at;
        leftNs = nowNs;
    }

    /** It remembers for longer than the five minutes that Kubernetes may pause before a restart. */
    int countAt(long at, long nowNs) {
        return at == position && nowNs - leftNs < 10 * Times.FORGET_NS ? count : 0;
    }
}
