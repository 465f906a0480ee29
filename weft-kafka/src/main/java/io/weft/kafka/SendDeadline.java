package io.weft.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.weft.kafka.common.Software;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Estimates when a connection's client gives up on a produce request that waits unread. Its close cannot be seen, since it lies behind the request. */
final class SendDeadline {
    /** A client that pipelines sends a request when the one so many before it is answered. */
    private static final int IN_FLIGHT = 5;

    /** Only Java's client states its own timeout. The others usually wait this long, even if they ask for less. */
    private static final int USUAL_TIMEOUT_MS = (int) TimeUnit.NANOSECONDS.toMillis(Times.CLIENT_TIMEOUT_NS);

    /** The rest of the timeout is for reading and storing it. */
    private static final double WAITING_PART = 0.9;

    private static final short FIRST_TRANSACTIONAL_VERSION = 3;
    private static final short FIRST_FLEXIBLE_VERSION = 9;

    private final ArrayDeque<Long> arrivalsNs = new ArrayDeque<>();

    /** A request's first bytes have been reached. It is {@code pipelined} if an earlier one has no answer yet. */
    void onArrival(boolean pipelined, long nowNs) {
        while (arrivalsNs.size() >= (pipelined ? IN_FLIGHT : 1)) {
            arrivalsNs.remove();
        }
        arrivalsNs.add(nowNs);
    }

    /** {@code start} is what has come of the last request, after its API's key. */
    boolean hasPassed(ByteBuf start, Software software, long nowNs) {
        int askedMs = timeoutMs(start.slice());
        int patienceMs = software == Software.JAVA ? askedMs : Math.max(askedMs, USUAL_TIMEOUT_MS);
        return askedMs > 0 && nowNs - arrivalsNs.element() > WAITING_PART * MILLISECONDS.toNanos(patienceMs);
    }

    /** Whether the same bytes show that its client waits for an answer. */
    static boolean isAwaited(ByteBuf start) {
        return timeoutMs(start.slice()) > 0;
    }

    /** It is 0 if the client waits for no answer, or if these bytes do not tell. Kafka's parser needs a whole request. */
    private static int timeoutMs(ByteBuf in) {
        try {
            short version = in.readShort();
            in.skipBytes(Integer.BYTES);
            int clientIdBytes = Math.max(0, in.readShort());
            in.skipBytes(clientIdBytes);
            if (version >= FIRST_FLEXIBLE_VERSION) {
                if (in.readByte() != 0) {
                    return 0; // The header has tagged fields.
                }
                // The length of the transactional id plus one, which takes two bytes at most.
                int low = in.readByte();
                in.skipBytes(Math.max(0, (low < 0 ? (low & Byte.MAX_VALUE) | in.readUnsignedByte() << 7 : low) - 1));
            } else if (version >= FIRST_TRANSACTIONAL_VERSION) {
                in.skipBytes(Math.max(0, in.readShort()));
            }
            short acks = in.readShort();
            return acks == 0 ? 0 : in.readInt();
        } catch (IndexOutOfBoundsException e) {
            return 0;
        }
    }
}
