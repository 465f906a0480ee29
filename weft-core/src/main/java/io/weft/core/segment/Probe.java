package io.weft.core.segment;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import java.util.function.Supplier;

/** Finds out whether a replica's loop answers on some connection, with one question at a time. */
final class Probe {
    private static final long TIMEOUT_NS = 2_000_000_000L;

    private final Loop loop;
    private boolean asking;
    private int questions;
    private long askedNs;
    private long peakNs;

    Probe(Loop loop) {
        this.loop = loop;
    }

    void ask(Supplier<Session> session) {
        if (!asking) {
            asking = true;
            askedNs = loop.nowNs();
            int question = ++questions;
            session.get()
                    .call(new StoreMessages.AskRoom(), TIMEOUT_NS, done -> onEnd(question), failure -> onEnd(question));
        }
    }

    /** For how long the open question has gone unanswered, or 0. */
    long waitNs(long nowNs) {
        return asking ? nowNs - askedNs : 0;
    }

    /** The longest that an answer has taken of late. */
    long peakNs() {
        return peakNs;
    }

    void fade() {
        peakNs -= peakNs / 16;
    }

    void reset() {
        questions++;
        asking = false;
        peakNs = 0;
    }

    private void onEnd(int question) {
        if (question == questions) {
            asking = false;
            peakNs = Math.max(peakNs, loop.nowNs() - askedNs);
        }
    }
}
