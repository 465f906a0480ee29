package io.weft.node.http;

import io.weft.protocol.net.History;
import io.weft.protocol.net.HistoryGate;

/** The one history that a request belongs to: that of its node when it arrives, or else the first that the node learns. */
final class HistoryCheck {
    static final String PARAMETER = "history";

    private final HistoryGate gate;
    private History own;
    private History required = History.NONE;
    private boolean keepsToOwn;

    HistoryCheck(HistoryGate gate) {
        this.gate = gate;
        this.own = gate.history();
    }

    /** What the answer names. It is unknown only until the node has joined. */
    History history() {
        if (!own.isKnown()) {
            own = gate.history();
        }
        return own;
    }

    /** Holds the request to the history that it names. A read also keeps to the one in which it begins. */
    void bind(Query query, boolean isRead) {
        keepsToOwn = isRead;
        required = query.text(PARAMETER).map(History::parse).orElse(History.NONE);
        if (required.isKnown() && !history().isKnown()) {
            throw Problem.UNAVAILABLE.because("this node has not joined its cluster yet: try again, or use another");
        }
        check();
    }

    /** A node enters a history before anything of it reaches a loop, so a step that this lets begin sees nothing of another. */
    void check() {
        History now = gate.history();
        if (now.excludes(required) || (keepsToOwn && now.excludes(history()))) {
            own = now;
            throw Problem.OTHER_HISTORY.because(
                    "the cluster now has the history " + now
                            + ", since it was replaced, restored or recovered: drop the positions that you have kept, and read again");
        }
    }
}
