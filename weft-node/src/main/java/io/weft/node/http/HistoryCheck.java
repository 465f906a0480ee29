package io.weft.node.http;

import io.weft.protocol.net.History;

/** Names the node's history in an answer, and refuses a request that requires another. */
final class HistoryCheck {
    static final String PARAMETER = "history";

    private HistoryCheck() {}

    static void apply(History own, Query query, Exchange exchange) {
        if (own.isKnown()) {
            exchange.answerHeaders().set("weft-history", own.toString());
        }
        query.text(PARAMETER).map(History::parse).ifPresent(required -> {
            if (!own.isKnown()) {
                throw Problem.UNAVAILABLE.because(
                        "this node has not joined its cluster yet: try again, or use another");
            } else if (own.excludes(required)) {
                throw Problem.OTHER_HISTORY.because(
                        "the cluster now has the history " + own
                                + ", since it was replaced, restored or recovered: drop the positions that you have kept, and read again");
            }
        });
    }
}
