package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;

/** What one connection may send, and what it has told its broker that it wants. Amounts are in the broker's units. */
final class LinkCredit {
    private static final long LAPSE_NS = 1_000_000_000L;

    private boolean heard;
    private int unitBytes = 1;
    /** These three count from the connection's start, and wrap around. */
    private int sent;

    private int limit;
    private int wantedUpTo;
    private int wantedFirst;
    private int wantedFor;
    private long heardNs;

    void onHeader(ByteBuf frame, long nowNs) {
        heard = true;
        limit = BrokerOutcomes.creditUnits(frame);
        unitBytes = Math.max(1, BrokerOutcomes.unitBytes(frame));
        heardNs = nowNs;
    }

    /** When its broker last spoke on this connection. */
    long heardNs() {
        return heardNs;
    }

    boolean hasHeard() {
        return heard;
    }

    int units(int bytes) {
        return BrokerOutcomes.units(bytes, unitBytes);
    }

    /** One batch may go before the broker has spoken. */
    boolean covers(int bytes, int unansweredUnits, long nowNs) {
        if (!heard) {
            return unansweredUnits < 1;
        }
        if (nowNs - heardNs > LAPSE_NS) {
            limit = sent + Math.min(limit - sent, units(BrokerOutcomes.IDLE_CREDIT_BYTES));
        }
        return units(bytes) <= limit - sent;
    }

    void onSent(int units) {
        wantedUpTo = sent + Math.max(units, wantedUpTo - sent);
        sent += units;
    }

    /** Whether the broker would call for too little, too seldom or too often, or for what is no longer there. */
    boolean isOutdated(int first, int all, int clients) {
        int wanted = wantedUpTo - sent;
        boolean otherShare = 4 * Math.abs(clients - wantedFor) > wantedFor;
        return all == 0 ? wanted > 0 : otherShare || first > wantedFirst || wanted < Math.max(first, all / 2);
    }

    void writeWant(ByteBuf out, int first, int all, int clients) {
        Submissions.writeWant(out, sent, first, all, clients);
        wantedFor = clients;
        wantedFirst = first;
        wantedUpTo = sent + all;
        // The broker takes back what it has called for and is not wanted. Its answer says what is left.
        limit = first > limit - sent ? sent : limit;
    }
}
